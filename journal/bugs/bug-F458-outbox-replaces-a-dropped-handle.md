# F458: An outbox replaces a handle that was dropped

The tester of the OkHttp fixes found it. The app tagged its request with a handle, one interceptor built the request afresh, and a later one prepared a handle for any write with none. Each resume charged again.

**Cause.** A lost handle is put back only on a request that has none, and any write with a handle may go before the payment.

**Open.** The tester suggested refusing a write that has the app's body object under another handle. That was not tried: each earlier change to these rules brought new bugs, and no time was left to test another.
Give payments their handles in one place, and keep tags with `newBuilder()`.
