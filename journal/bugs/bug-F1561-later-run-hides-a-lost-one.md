# F1561: After a restore, `reconcile --has-every-attempt` freed a handle whose run under another login was lost

A reading of [F1261](bug-F1261-freed-though-it-ran-for-another-login.md)'s fix found it. Back under its first login, the handle could be charged again.

**Cause.** Any row of the other user passed for the run that the export named. It could be of their later payment with the same key. The flag speaks for the backend's records, and says nothing of what the ledger has lost.

**Fix.** If the key may have run for another user, `reconcile` frees it only where the ledger can tell that it has lost nothing since the key's first attempt. The flag does not replace that.

**Weighed.** To count the other user's runs would refuse less, but misses a later payment that failed or never reached the backend.

**Test.** `freeing::a_key_is_not_freed_if_the_ledger_holds_only_a_later_run_for_another_user`.

**Cost.** A ledger does not record whether its gaps are from expiry or a loss. So once it has expired a key, a doubt on a per-user host needs `resolve` to be freed if another user has paid with the same key of an app's own.
