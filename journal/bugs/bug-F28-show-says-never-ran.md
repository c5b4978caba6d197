# F28: `show` said that a stored payment never ran

The operator tester found it, with `--host HOST:PORT`. A final dot did the same.

**Cause.** The host was hashed as typed, and any miss was reported as absence from the ledger.

**Fix.** `show`, `resolve` and `reconcile` share one reading of a host. After a miss under a host or user, the command says
whether the key is there under another. For a key that is not there, it says that this does not tell whether it ran.

**Cost.** A few more reads for each command.

**Test.** `doubts::show_never_calls_a_stored_key_absent`.
