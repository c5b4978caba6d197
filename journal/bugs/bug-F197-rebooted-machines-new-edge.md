# F197: `--destroyed-machine` freed a payment of the machine's next edge

The second operator tester found it. A container came back under its name. Its new edge had a payment under way when the
doubts were listed, and `reconcile` freed it after it was charged.

**Cause.** Any listed claim with that host name counted as beyond sending, even a running one.

**Fix.** The name covers a claim only if it was listed as silent, has not been given up since, and belongs to the first edge
that the list has under that name. The list has a new field, `edge`, that tells processes apart.

If the destroyed edge left no claim, and the new one is silent both at the listing and at the command, nothing tells them
apart. The flag's help now says that it vouches for the time after the claims were made.

**Cost.** Where several edges of one name were destroyed, each takes a round of listing and exporting.

**Test.** `doubts::a_destroyed_machines_name_does_not_cover_the_edge_that_came_after` and
`listing::tests::a_machines_name_covers_only_the_first_edge_that_had_it`.

## What was left

"The first edge of that name" was a guess, and wrong when the destroyed edge had left no claim. It is deleted.

**Fix.** `reconcile` takes `--destroyed-edge ID` in place of `--destroyed-machine`. An edge logs its ID as it starts. `resolve` keeps its flag, which
is the operator's word about one claim. Asking for the time of the destruction was rejected, since it would compare two machines' clocks.

The case now passes because its flag is refused. A copy that gives the destroyed edge's ID frees that edge's claim and leaves its successor's.

**Cost.** Scripts have to change the flag.

**Test.** `freeing::a_destroyed_edge_is_named_by_its_id_and_not_by_its_machine`.
