# How does one OkHttp call pay once?

## The problem

An interceptor's `proceed` does not say whether it is a retry, a token request or another payment. 0.3.0 told them apart by likeness: the same
body object, a path that ends alike, an empty body that counts for less. Three waves of patches each made a new way to charge twice, and eight
bugs of rank 1 were left. The crossed test passed only because it exempted three classes of stack.

A route's `require_key` made it worse. The client drew a key for any POST there, so a token request could become a payment, and each of an
app's own retries got a new key. The setting that should stop a double charge caused one.

## Options

| Option | Why not |
| --- | --- |
| More rules of likeness | In each stack that was left, Larkwire is shown the same as in one that must work. |
| Larkwire last in the chain | The same bugs show with plain OkHttp. |
| Compare retries by bytes at the edge | It closes none of them, and reopens F61 and F347. |
| **The app declares, and the call counts** | Chosen. The rules are in [the manual](../docs/reference/mobile.md#payments). |

A call has one *place*, which is free, challenged (a whole 401), redirected (a 307 or 308) or taken. Requests are compared only for equality of method,
URL and bytes. A payment's call is the case in which the app's own request owns the place.

Against the new crossed test, with no exemption, on OkHttp 4.12. Each purchase is tried twice, as the manual allows:

| | 0.3.0, of 3,400 | Now, of 10,000 on each of three OkHttps |
| --- | --- | --- |
| Charged twice | 219 | 0 |
| A wrong key or handle, or none | 266 | 0 |
| Another write left a payment's call, or it was charged in another form | 540 | 0 |
| A sound stack did not pay | 17 | 0 |

Only each stack's first flaw is counted. Another 1,007 of 0.3.0's had a handle that the app never asked for, which it allowed, as it did the third row.

The price is that sound apps are refused too: one that fetches its token with `chain.proceed`, signs a body in an interceptor, or rewrites a base URL there.
Each fails at its first try with a message, except for the token, which fails when it first expires.

## Where the rules as first written gave way

| First written | Built | Why |
| --- | --- | --- |
| `REPEATABLE` frees any write outside a payment | Only one with no key | My first version let such a write keep its own key. A retry under an interceptor that tags and draws keys then charges on each pass. A table of the keys seen with and without the tag did not close that. |
| "Not processed" gives the place to any write | Not after a 401, even if the edge says that it did not run | A token request that was built from the keyed write took the place, and spent its key for good. |
| A second `proceed` is refused | An exact repeat gets the first response, as in 0.3.0 | It sends nothing. Otherwise every retry interceptor, and OkHttp's own retry of a 408, turns a status into an exception. A success is replayed only at the app's own URL, or F214 returns. |
| An interceptor may not change the key | The app's key wins. With only the tag, the first key that leaves holds | Interceptors that key every POST are common. To drop their key for a drawn one would break an app's own retries, and to refuse gains nothing. |
| Every other call has one write | Not one that is all for other hosts | Larkwire promises nothing there, and OkHttp's retry on a stale connection is needed. |

The rules also made a bug likelier. A token in a call of its own fails with its own outcome, and an interceptor that lets that through reported a resumed
payment as not processed. Each failure that passes Larkwire's interceptor is now judged again, by its causes too. One that starts before it cannot be seen, so [the token call is changed instead](bugs/bug-F541-token-failure-before-the-interceptor.md).

## Redirects, and the last two exemptions

The crossed test had no redirect, and skipped two things. It did not ask what a retry gets with neither a handle nor its token, and it made no second call where
an interceptor draws the key or changes the host. Now every purchase makes three calls, and a third of the stacks meet a 307 or 308. The first case must get
403 `taken`. In the second, each call and each key charges at most once. That found no fault in the interceptor. It failed twice on my own expectations: a stored
redirect is locked like any result, and a drawn key after a fixed one is still a new purchase.

## What OkHttp's source showed

- A network interceptor can turn a GET into a POST after the connect stage. So writes that are left to OkHttp are admitted just before its exchange.
- OkHttp holds network interceptors to one `proceed` and one host. Our stand-in chain did neither, so one could send any host past the filter.
- An authenticator's 401 is closed unread. To know that it is whole, it is read first, up to 256 KiB.
- Its own follow-ups repeat a write after a 408, and after a 503 with `Retry-After: 0`.

## R8

The first run of a shrunk Retrofit app found that 0.3.0's rules were short of one. R8 removes `throws` clauses, and the proxy that stands for a network
interceptor's chain then wraps each `IOException` in an unchecked one. Any failure killed the dispatcher's thread, and on Android the app.
The test uses R8 3.3.28 from bundletool, the only build that the package registries have, with class files as its output.
