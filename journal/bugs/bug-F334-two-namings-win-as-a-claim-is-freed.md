# F334: Edges that named a user differently both ran a payment as another's claim was freed

The tester of the latest payment fixes found it, with a checker under load. It is the rest of
[F314](bug-F314-two-namings-both-win.md): 54 of 400 pairs ran twice on a route that names 307.

**Cause.** An attempt read again only if it had itself seen the shared address taken. If that claim was freed in between, one side
or neither did.

**Fix.** An attempt reads again whenever it relies on a row of another scope that it has not written.

**Cost.** One more round trip to the ledger for a key that the client has not just drawn, if the request has a JWT. Not measured.

**Test.** `keys::edges_that_name_a_user_differently_never_both_win_a_key_that_another_had`, which now frees the other's claim in
two rounds of three.

With that fix alone the tester's case crawled: both attempts stepped back, asked again after equal pauses, and met again until
`running_wait` was over. The pauses are now random. `pauses::tests::two_attempts_that_step_back_for_each_other_soon_look_at_different_times` plays two
such attempts with no clock, and fails with equal pauses. Only that case shows it on real edges.
