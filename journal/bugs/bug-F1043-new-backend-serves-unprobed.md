# F1043: new backends got payments before their first probe

The outside test of backends found it.

**Cause.** A backend began as up, and was unproven only beside one that stayed.

**Fix.** `Unproven` is a state of health, in which every backend with a health check begins. While none is healthy, a request waits up to 3 s for a first probe. Without that wait, payments still reached a backend that was starting. A wholly new list with no health check still begins as up: if its servers drop `OPTIONS`, a probe would bar them all.

**Test.** `standing::a_new_canary_gets_no_payment_before_it_has_passed_its_health_check`.

**Cost.** A new canary gets its share one probe later, and requests to a wholly new list wait for its quickest probe.
