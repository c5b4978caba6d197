# F967: `reconcile --host` refused a user's order number

The outside test of operators' tools found it, where another user had the same number.

**Cause.** The flag only chose the doubts, so the records still named no host.

**Fix.** It is the host of each record that has none.

**Test.** `doubts::the_flag_names_the_host_of_a_users_record`.

**Cost.** None.
