# What may the OkHttp binding do in an app's place?

## The problem

The outside test of the JVM bindings found 23 bugs. In the worst, the binding did something helpful that the app had not asked for: it answered from memory,
followed a payment's redirect, or handed a request to OkHttp without its pins. In most of the others, a wait had a clock or a cancellation of its own.

## The rules

1. **It sends the app's request, or refuses it with a reason.** There is one exit to OkHttp, which keeps the pins and roots.
2. **No wait outlives its caller, and none is timed by the wall clock.**
3. **A failure has its refusal's status.**

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A repeat of a write with no key | It is refused, with the first status. OkHttp's follow-ups are shown a disguised 408 or 503, which they do not retry. | Comparing headers too needs a list of those that may differ, such as trace IDs, and no list is right. The copy also lacked trailers. |
| Pins at the exit | The `certificatePinner` must be as strict. | Checking them on OkHttp's handshake needs no upgrade step, but also a second implementation of pins, on a chain that has to be cleaned first. |
| The fallback's URL | It moves before the follow-ups, back for cookies and the cache, and again to connect. | Moving it only to connect: the follow-ups choose the address. A nested call would need its own cancellation and events. |
| A token request in a payment's call | It is refused. | Letting it go with the tag and another path and body was built, and charged twice (F1144): one interceptor can make just that of the payment. |
| A short request at the write's own URL | It is refused. | Letting it go if the app's body can be written again was built, and sent an empty retry (F1145): the spent source may be an interceptor's. |
| Interceptors before Larkwire's | Payments are refused, and writes that they have replaced. | Refusing only payments leaves F1000. Refusing all writes also stops a plain logger. |
| A cancelled wait | It cancels the call until the head has come. | Cancelling after it too: `read` and `write` are documented as safe to cancel, and by then the request has left. |
| OkHttp's timeouts | Java adds up the library's waits that brought nothing, and each wait has the client's grace after a suspension. | Whole timeouts in Rust: a thread must still come back every 250 ms to see an interrupt, and an app can change a source's timeout between reads. |
| An upload's deadline | It still bounds retries, but not an attempt whose body is open. | With no deadline, a long `retry-after` would be waited for, and a sure `NotProcessed` would become unknown. |
| Where the status goes | `LarkwireException.status` and `Call.refusalStatus()` | A field of `RequestError` would stop every Swift app's patterns from compiling. So `send` alone gives no status. |

The first column of choices was built and tested. The second was weighed by reading.

## What it costs

An app whose interceptor retries every 500 now gets an exception for a write, where it got the 500 again. One that pays behind a logger must reorder them.
A payment's 303 needs a second call for its receipt.

[interceptors-turns.md](interceptors-turns.md) later changed the choices for a repeat, a token request and a short request.
