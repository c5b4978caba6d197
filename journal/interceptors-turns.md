# Which of an interceptor's requests is the app's?

**Problem.** Ordinary OkHttp interceptors failed. One that fetched its token through `chain.proceed` could not pay (F1003), and its token request
at a write's own URL passed for a short retry (F1004). One that retried a 500 turned it into an unknown outcome (F1385), and lost a gRPC status (F1006).

Three earlier fixes looked at a request as it was about to leave, and guessed what it was. One charged twice (F1144), one sent an empty body (F1145),
and one gave a second account the first one's answer (F996). At the bottom of the chain, a token request and a disguised payment look alike.

## A token request

They do not look alike from the side. The binding already wrapped each of the app's interceptors, so it can see what each one is given and what it passes on.
An interceptor that has passed the payment on unchanged is known not to disguise it. If that got a 4xx, and the same interceptor then puts the tag `REPEATABLE` on a request
with another body, it has stated that this one is harmless. `Turns.java` has the rule. The fact travels down the chain by position, so no later interceptor can add it or move it to another request.

| Option | Why not |
| --- | --- |
| The tag alone, with another path and body | F1144 |
| The tag, once the call's payment has got a 401 | One interceptor puts its new token in the body, and another tags every request. The payment then leaves with no key. A test shows that the chosen rule refuses this |
| A private tag that `newBuilder` carries, as a sign of descent | An interceptor may rebuild the payment from nothing, and may derive its token request from the payment |
| Watching who reads the payment's body | A payment with no body has its meaning in its URL. A wrapper also breaks `instanceof FormBody` |
| A new tag that means "not the app's request" | It would allow a token request before the first try too. But it is as much work for an app as a call of its own, which does that today |
| No tag at all | Nobody would have stated anything |

Only the first was ever built. The others were weighed by reading.

The same fact ends F1004. Such a request has a count of bytes of its own, if it states another length than the body that its interceptor was given.
A new wrapper of a spent body states the same length or none, so it is still compared with the earlier try.

**What is left.** A token request before the payment's first try is refused, since an interceptor that always disguises would do just the same.
An interceptor that tags its own changed copy of a refused payment has stated a falsehood, and is believed.

**Found by the tests.** Once a token request has run, the call cannot end as not processed. A payment with only the tag `PAYMENT` then ended as unknown with no handle.
It now has the handle of its refused attempt.

## A retry of a failure

The second `proceed` can be sent, answered from memory, or refused.

| Option | |
| --- | --- |
| Send it after a whole 5xx, as plain OkHttp does | A handler that acts and then fails would run twice. 0.5.0 promises that it does not, and an app with a retry interceptor may rest on that |
| Refuse it | F1385 |
| **Give the same answer, as the ledger does for a key** | Chosen. An app that wants the repeat sent says so with `REPEATABLE` |

F996 came from comparing requests without their headers. Now the two are compared as they would leave, after all interceptors and the cookie jar, and with every header.
So nothing is inferred: a server could not tell them apart. The price is that a retry with a new trace ID or cookie is still refused.

Only a failure is given again, since a second success would claim a second effect. The 21st repeat is refused, or a loop that tries until it succeeds would spin.

The body is copied as it is read. Reading it ahead would hold back the head of every failure, and cannot serve gRPC, whose status comes last.
Most interceptors close a failure unread, so that close reads the rest. The copy is made above OkHttp's follow-ups, so it also serves a write that OkHttp itself has sent.

## Why it is not in Rust

The facts are the identities of JVM objects and the nesting of one thread's calls. No other binding has interceptors, so the rule has one copy where it is.
