# F184: The first POST after a long suspension ended as unknown

The core tester found it. An app woke from a suspension longer than the idle timeout and sent a POST within 20 ms. The edge had
dropped the connection and answered with a stateless reset, so the outcome was unknown, on 20 of 20 phones.

**Cause.** Timers wait 20 ms after waking, so that answers in the socket are read first. Requests were taken meanwhile, and
sending one restarted the idle timer.

**Fix.** That of [F187](bug-F187-post-at-the-idle-timeout.md), which reads the clock and needs no timer to have run.

**Cost.** See F187.

**Test.** `rests::a_post_is_answered_however_soon_it_follows_a_suspension_past_the_idle_timeout`.

## Deep sleep

The client now also counts as rest the time by which the wall clock has outrun the monotonic one since the last request. A wall
clock that is put forward costs one handshake. `rests::a_post_is_answered_after_a_sleep_in_which_the_monotonic_clock_stood` pauses
the runtime's clock for that, and fails without it. No phone was tried.
