# F421: Node's own 400 or 431 left a payment in doubt

The core tester, a model, found it. A payment with 17 KB of cookies got 502 `unknown` and stayed in doubt, though no handler had run. The fix of
[F57](bug-F57-cut-response-is-stored-as-whole.md) caused it, and no release has it.

**Cause.** Node's parser refuses a request with a bare head and a close. Every response that only a close ends had to be whole JSON.

**Fix.** A 4xx with no `content-type` and no byte of body is whole. It is stored like any 4xx, so its key is not freed and nothing is sent again.
Settling every unframed 4xx was weighed, but would give the first attempt a cut body as a whole one.

**Cost.** A backend that sends such a head, with neither a type nor a length, and crashes before its first byte of body, has that refusal stored with no body.

**Test.** `payment_streams::a_servers_bare_refusal_is_no_doubt`. The tester's script passes with Node.
