# F3390: A busy route kept another from its proof

The outside test of settling's fixes found it. After 300 payments with names in their paths, another route's successes proved nothing.

**Cause.** All routes shared the bound of 256 new subjects in a minute.

**Fix.** Each route has its own bounds.

**Test.** `proof_pace::tests::a_flood_on_one_route_leaves_another_its_room`.

**Cost.** The bound on memory and on notes is now for each settling route. A route's own paths can still crowd each other.
