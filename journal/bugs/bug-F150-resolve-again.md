# F150: A repeated `resolve --did-not-run` freed a later attempt

The disks tester found it. The command lost its connection after its commit, and said "cannot settle". The retry was charged
and fell into doubt, and the repeated command freed it.

**Cause.** The command named a key and not an attempt, and reported a lost answer as a failure.

**Fix.** `--claim ID` names the attempt, and `list` and `show` print it. Without it, the command is refused for a key that
an operator has freed before, which the note of F38 tells. A lost answer is reported as not known.

Reading back after the error would have passed the case, but left any other repeat unsafe. Always requiring `--claim` would
have broken every script for a first use, which is safe. The note expires as a key does, so a repeat with no `--claim` more
than a retention later is not caught.

The tester's script cuts the connection where it first sees the word `release`. A comment in SQL that is sent on connecting
had gained that word, so the script could not run until the comment was reworded.

**Cost.** Freeing a key a second time needs `--claim`.

**Test.** `doubts::a_repeated_resolve_leaves_a_later_attempt_alone`.

## What was left

The lack of a note was taken to mean that the key had never been freed. But notes expire, and 0.2.0 leaves none.

**Fix.** A key alone names an attempt only while the ledger has forgotten nothing: it has expired no record, lost no commit, and has no session
of an earlier release. Sessions now have 16 fixed bits in their number, so one earlier session in 65,536 passes for a new one. Notes that never
expire would not have covered 0.2.0.

**Cost.** On any ledger that is in real use, `--did-not-run` needs `--claim`. Requiring it always would be simpler, but would refuse the
released command where it is provably safe.

**Test.** `freeing::a_repeated_resolve_leaves_a_later_attempt_alone_after_the_retention` and `gaps::expiry_and_an_earlier_release_are_gaps`.
