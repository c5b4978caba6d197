# F342 and F343: A broken response looked like something else over HTTP/1

The core tester found both, and 0.2.0 has them too.

- **F342.** A handler wrote its head and died. The client got a close and not one byte, and curl ran 19 of 40 POSTs twice.
- **F343.** To an HTTP/1.0 client, a response that was cut ended as a whole one does, even a payment's that was left in doubt.

**Cause.** hyper drops its buffer at a body's error, and the socket was then closed in good order. Few clients insist on TLS's `close_notify`.

**Fix.** The error waits until hyper's buffer is with the kernel, and the socket then closes in stages, so that an unread upload draws no reset.
While a response that only a close can end is under way, the socket has a linger of zero. So every other end is a reset, also an eviction, a
drain's limit or a kill. A forged TLS alert would arrive in order, but would cover only the body's error.

**Cost.** The connection of a broken response stays for up to 10 s, until its client closes. Over HTTP/1.0 the reset can overtake the head.

**Test.** `framing::a_response_that_breaks_at_once_reaches_an_http1_client_up_to_there` and
`framing::a_response_that_only_a_close_would_end_is_reset_if_it_breaks`.
