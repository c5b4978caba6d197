# F1184: A machine that returned declared an accepted loss again

The outside check of clients' records found it. Undated keys then got 412 at every edge.

**Cause.** Only an announcement ended a witness, and a loss that an edge has found can be accepted without one.

**Fix.** A note in the store dates each acceptance of a loss, which ends the witnesses from before it. A new term would have done so too, but shuts a store out until it has the new charter.

**Test.** `witnesses::a_loss_that_was_only_accepted_raises_no_alarm_on_a_machine_that_was_off`.

**Cost.** One row for each accepted loss, which 0.4.0 ignores.
