# A take-over went ahead with no backend in reach

The outside test of the operator's tools found it. A reload had a wrong port and a new number of workers. It exited with 0, and every request got 503.

**Cause.** The new edge asked only whether a pool had members.

**Fix.** Both edges ask the same of each pool: does a backend pass its health check, or with none, take a connection? The new edge must reach each pool of the same name that the old one reaches. The old edge dials too, since with no traffic and no health check it believes that a dead backend is up.

**Cost.** One more connection from each edge to each backend that has no health check, and up to 3 s if none in a pool answers. A renamed pool is not compared, and an edge of 0.6.0 names no pools that it reaches.

**Test.** `standing.rs`: `a_take_over_needs_only_the_pools_that_the_old_edge_reaches`.
