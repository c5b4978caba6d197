# F288: a reload gave `/index.php/pay` a `user`, and a retry ran again

The second operator tester found it. The reload added a route `/pay` with `user`, where none had been. No release has it.

**Cause.** The check of a reload compares routes by their prefixes, and not by the other readings of a path. Behind it, a retry
with a fresh token did not find its record in the former scope.

**Fix.** That of [F46](bug-F46-reload-changes-the-scope.md): the record now bars the key, however the scope came to change. Such a
reload is still taken, and has the effect that a restart would have.

**Cost.** A retry with neither the secret nor its first token gets 403, as it would have without the reload.

**Test.** `scope_changes::a_retry_with_a_fresh_token_and_no_secret_does_not_run_again`. The script passes.
