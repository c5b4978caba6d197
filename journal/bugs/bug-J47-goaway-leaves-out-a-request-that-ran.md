# J47: a proxy's false GOAWAY can make a write run twice

Reading the records of 0.4.0 showed it, and only a mock proxy does it. **It is not fixed.**

**Cause.** The client believes that a request which a GOAWAY leaves out did not run, as RFC 9113 section 8.7 says, and sends it again.

**Tried.** We built a client that believes no GOAWAY over HTTP/2. It sent 3,500 POSTs, 100 a second, over a round trip of 100 ms to nginx 1.22, which by default ends a connection
after 1,000 requests. There was no fault. This is one run of each.

| Client | Succeeded | Unknown, and never ran | Ran twice |
| --- | --- | --- | --- |
| Believes GOAWAY | 3,500 | 0 | 0 |
| Does not | 3,470 | 30 | 0 |

**Why it stays.** A true GOAWAY and a false one are the same bytes, and a write with no key leaves no record to ask about. So the client must believe both or neither.
Believing neither loses healthy writes at a stock proxy, to guard against one that breaks the protocol and that nobody has seen. Such a proxy could as well repeat the write itself. We took the change out.

**Test.** `relays::a_proxys_goaway_does_not_have_a_write_sent_again` is expected to fail.
