# F263: Three wide requests at a connection's start cost it compact blocks for good

The tester of the wire's fixes found it. Ten requests with 45 more names, and then ordinary ones, left the median header over 10% of raw.

**Cause.** The first fix of F188 guessed from a connection's first three lists what all later ones would be like, and chose standard blocks, which have no patterns.

**Fix.** The guess is deleted. The compact table now has slots for all that its bytes can hold: see [F188](bug-F188-many-lines.md), which has the cost.

**Test.** `apps::many_names_at_the_start_do_not_cost_later_lists_their_patterns`. All 60 generated apps missed the bound before, and none does now.
