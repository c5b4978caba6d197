# F115: A reload forgot that a backend was failing

The record and operator testers found it. After SIGHUP, payments went to a frozen backend and ended in doubt.

**Cause.** Each reload made new backends, which started as healthy.

**Fix.** A backend starts with the health of its forerunner at the same URL. One that was ejected stays so until it passes a
probe.

The first fix shared one value between the two. That was wrong: a long stream keeps the old pool alive, and its probes by the
old settings then took the new one out.

**Cost.** None known.

**Test.** `second_tries::a_reload_lets_no_payment_through_to_a_failing_backend` and
`probes_by_the_old_settings_do_not_count_after_a_reload`.
