# F576: A pause became the first round trip of a new path

A trace of 500 phones, half of them at an edge that was paused for 4 s, showed 92 with a probe timeout of over 3 s afterwards.

**Cause.** A phone tries a new socket after a second of silence, which starts its estimate afresh. The rule against [timing a pause](../navigator.md#a-pause) applied only once there was a sample.

**Fix.** It always applies. A handshake can still be timed across a pause, so a sample that is 1.5 s under the least so far starts the estimate again.

**Test.** `rtt::tests::nor_does_a_pause_set_the_first_estimate_of_a_new_path`.
