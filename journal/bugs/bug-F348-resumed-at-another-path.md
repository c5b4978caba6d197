# F348: A handle that was resumed at another path, in another scope, ran again

The operator tester found it, with `/v1/pay` that had no `user` and `/v2/pay` that had. 0.2.0 has it too.

**Cause.** Another path set a row of another scope aside, even if the handle's secret opened it.

**Fix.** A row that the secret opens is the handle's, at any path. The request gets 422, as within one scope.

**Cost.** None.

**Test.** `scope_changes::a_handle_that_is_resumed_at_another_path_does_not_run_in_another_scope`.
