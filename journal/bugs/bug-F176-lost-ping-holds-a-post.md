# F176: One lost ping held back a later POST

The wire tester found it. On a path of 300 ms with long polls open, a POST that started 0.5 s after a lost ping took 464 ms in
place of 311.

**Cause.** A link counted as silent 150 ms after an answer was overdue. The pings that the client sends at that moment need a
round trip, so on any longer path one lost packet made a silence, and a POST is held back during one.

**Fix.** The margin is an eighth more than the round trip, where that is over 150 ms.

**Cost.** On a path of 300 ms, a real silence is believed 190 ms later. A POST that starts in that time is sent into it, and a read is
sent elsewhere that much later. Paths of up to 133 ms are unchanged. Not measured, as the simulator does not run this code.

**Test.** `rests::one_lost_ping_holds_back_no_post`, on paths of 120, 300 and 700 ms.
