# Absence from a file frees nothing

**Problem.** `--rest-did-not-run` freed each listed key that an export lacked. Three files of checks, 313 lines, looked for ways in which an export might have
changed a key. Of ten such changes, three still charged twice (F958). An export from before the list passed too (F944).

| Option | Why not |
| --- | --- |
| More checks, or no freeing of keys that look like numbers or dates | Each is a guess about other programs, and the list has no end |
| Have the backend count the doubts' own keys | The query that can do that can as well say which of them ran |
| A record must say of its key that it did not run | Chosen. A key that is changed or dropped then stays in doubt |

One check is left, since it guesses nothing: a run whose key the ledger does not hold shows that the file is not what it seems.

**Age.** The list could print its time. But a file's time comes from a coarser clock, or another machine's, so an export right after the list could look older.
The two files' times are compared instead, which also serves lists of earlier releases. Neither way can see that an old export was copied, or began before the list.
