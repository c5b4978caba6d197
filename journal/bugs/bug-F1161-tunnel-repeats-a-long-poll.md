# A short tunnel repeated a long poll, which lost a message

It was a known issue, and the check of recorded limits showed the loss. After a request for a foreign host and a tunnel of 4 s,
the app saw messages 1 and 3.

**Cause.** That request retires the connection. A connection that took no new requests was given up at its first silence, with no
sign that the network worked. A drain did the same.

**Fix.** Such a connection gets the same suspicion as the main one, which needs another link to answer first. Over TCP that took
2.9 s where a test allows 2, so there a prompt answer on the main link is enough.

**Cost.** Reads at an edge that dies during its drain move later, by the time of a dial.

**Test.** `a_tunnel_repeats_no_long_poll_on_a_link_that_takes_no_more_requests`.
