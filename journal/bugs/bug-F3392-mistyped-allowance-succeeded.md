# F3392: `voids --allow` accepted a mistyped route

The outside test of settling's fixes found it. The command exited with 0, left the bar, and vouched for the wrong name.

**Cause.** The flag had gained a second meaning, and lost its check.

**Fix.** While any route is barred, it refuses a route that is not, and writes nothing.

**Test.** `an_operator_lifts_the_bar_that_a_careless_handler_has_raised`, as it was in 0.6.0.

**Cost.** Bars must be lifted before another route is allowed. With no bar, a slip still passes, and no command withdraws an allowance.
