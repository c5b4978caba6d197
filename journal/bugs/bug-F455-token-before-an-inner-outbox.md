# F455: A token request is refused after an outbox that follows Larkwire's interceptor

The tester of the OkHttp fixes found it. The order was Larkwire's interceptor, an outbox that adds a handle, and one that fetches a token with a new, untagged POST.
The call used to pay. It now ends as `NotProcessed` whenever a token is fetched.

**Cause.** Since [F452](bug-F452-handle-came-and-went.md) the handle is seen in this order too, and no untagged write may go before a payment with a handle.

**Not changed.** That POST equals the payment after an interceptor has built it afresh, with a new path and body. To let it by would charge again on each resume.
The other orders already refused it. Tag the token request as `REPEATABLE`, as the changelog's upgrade notes say.
