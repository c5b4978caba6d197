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
