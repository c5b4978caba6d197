# Chromium ran a POST twice if it stalled just after acknowledging a broken answer

The check of recorded limits found it, with a stall of 1.2 s over HTTP/3.

**Cause.** The reset came 500 ms after the acknowledgement. A browser that had not run since then dropped the head, and sent the
request again.

**Fix.** A success that is held and breaks off is a whole 502, with no reset. For any other answer, the reset also waits until the
browser has answered a later ping, which a stalled process cannot do.

**Cost.** A ping and a round trip before each such reset.

**Test.** `a_success_that_breaks_off_becomes_a_whole_502`, `a_reset_waits_for_a_client_that_stalls_after_its_acknowledgement`.
