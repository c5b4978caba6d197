# F3141 and F3142: an entry left after its expiry, following a sleep or a long upload

The outside test of the client library found it.

**Cause.** The expiry was turned into the call's time limit. That stands still in a sleep, and an upload extends it.

**Fix.** Each attempt reads the device's clock as it leaves. A call that the device has slept through is given up, so that its
packets are not sent again.

**Cost.** While an entry with an expiry is being sent, the clock is read ten times a second. A packet may still be sent again in
the first tenth of a second after waking.

**Test.** `no_attempt_leaves_after_its_time_by_the_devices_clock`.
