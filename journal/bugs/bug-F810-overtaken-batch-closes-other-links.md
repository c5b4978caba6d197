# F810: One edge's overtaken batch closed other edges' links to the gatherer

[The run on separate machines](../ten-thousand-payments.md) found it. Seven seconds after a zone's cut had healed, the two shards that had stayed healthy lost over 500 links in three seconds,
and their edges all logged in again. No answer was wrong.

**Cause.** An edge that gives up closes its socket, but its kernel goes on resending what was written. That batch arrives after the edge's newer ones, and is rightly refused.
The refusal fails the whole transaction, which up to 23 edges shared in the logs that were read, and every one of them lost its link. The drill's wire delivers old bytes first, so it could not show this.

| Option | Verdict |
| --- | --- |
| Close with a reset, which drops what is unsent | A batch can also be held in a proxy, or in the gatherer's own socket |
| Have the function skip such a batch | A new signature for the stored function, and a second way for a batch to end |
| Try each job again alone | A commit for each edge, just when there are most |
| **Read the runs' sequence numbers, drop the overtaken jobs, and try the rest again** | Chosen. If the failed commit took effect after all, every job counts as overtaken, as before |

**Test.** `fleets::overtaken_batches_cost_no_other_edge_its_link_to_the_gatherer` failed before the fix.
On separate machines, 52 refused commits closed 566 links before it. In two cuts after it, 62 and 64 closed none that was in use.
