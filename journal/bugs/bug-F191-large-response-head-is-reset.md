# F191: A response head within the limits was reset over HTTP/3

The second core tester found it. 760 fields in 47 KB failed a GET, and each retry of a payment.

**Cause.** The edge takes 64 KiB from a backend. The client's limit was 64 KiB too, but counts 32 more bytes for each field. The server only
logged that the head did not fit, and reset the stream.

**Fix.** The client takes 100 KiB. A client with a lower limit gets 502 `head_too_large`, with the verdict `unknown`. Counting the backend's head
as HTTP/3 does was rejected, since it would leave such payments in doubt for every client.

**Cost.** A server can make a client hold 36 KiB more for a head.

**Test.** `framing::a_head_at_a_proxys_limits_arrives_or_the_client_is_told_why_not`.
