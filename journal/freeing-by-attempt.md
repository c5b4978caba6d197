# Only a record that names the attempt frees a key

**The problem.** `reconcile` had to work out which attempt a backend's failure was of. It compared files' times, counted rows, read notes of earlier refusals and freeings, and asked whether those notes could have expired. Each inference had a next counter-example (F1188, F1261, F1420, F1561, F1673).

Each forward now carries `larkwire-attempt`, so the backend can say it.

| Kept | Deleted |
| --- | --- |
| A record with the attempt frees, fails or completes it | `--list`, `--count`, `--has-every-attempt`, `--final-status`, `--all-ran` and `failed_at` |
| A record with only the key, the host and the user can show a success | Taking a record with no host for the only payment that the ledger knows |
| Any sign of a run keeps a key from being freed | The notes, and the reading of drawn tables |

A cut export needs no count any more: a missing row settles nothing.

**`resolve --did-not-run` without `--claim`.** It was allowed while no note showed an earlier freeing. A small note for good would have kept that. But a void frees a key too, so between an operator's look and the command, a later attempt can run. It now always needs the ID.

**Stored errors are final.** Changing one made every error suspect in a backup or a copy. `refused_statuses` covers the statuses that come before a handler.

**`ledger import`** adds paid keys as kept addresses, through the same reader. It takes a last line with no end, which `reconcile` refuses: a cut key that is kept does no harm, while one that is settled may be another payment's.
A review found that a drawn key's claim skips the kept addresses, so an import did not bar a handle whose stamp still vouched. The charter now notes the import's time, and claims under earlier stamps look there too. Ending those stamps would have stranded the unpaid handles.
