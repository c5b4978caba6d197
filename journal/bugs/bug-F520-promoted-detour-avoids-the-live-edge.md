# F520: A phone stopped dialling its only live edge

A second reading found it. Every request then failed until the other edge returned.

**Cause.** An answer on a link that the detour had left promoted the detour's new lane. That had no link, and was still avoiding the main edge.

**Fix.** Only the link that has served is promoted, and only while the detour has it. A lane with a link avoids nothing.

**Test.** `navigator/tests.rs`: `a_late_answer_on_a_link_that_the_detour_has_left_does_not_cost_the_only_live_edge`. Before, the phone had no link after 60 s.
