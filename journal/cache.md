# The cache

**Problem.** Five requests in six are tiles, and each went to the origin. The roofline puts the backend at 15 of a request's 43 µs, and a
prototype with no bound and no checks saved 10% of the edge's CPU. The origin's saving is larger. The risk is of another kind: a cache
is the first part of the edge that gives one request's response to another with no key between them.

## Libraries

**Eviction.** One million requests for 300,000 tiles, Zipf 0.9, sizes exponential around 50 kB, into 224 MiB. One thread on a busy machine, one run.

| | Hits | With 30% more as a scan | With a new map every 100,000 requests | ns a request |
| --- | --- | --- | --- | --- |
| **quick_cache 1.0, 90% hot** | 50.7% | 49.4% | 42.6% | 74 to 122 |
| quick_cache, 97% hot, its default | 51.0% | 49.0% | 41.1% | 80 to 115 |
| moka 0.12, TinyLFU | 47.9% | 45.2% | 43.9% | 1,465 to 2,071 |
| moka, LRU | 41.3% | 36.8% | 40.8% | 1,082 to 1,264 |

We had expected TinyLFU to win on hits. It does only when the map changes. It may also refuse a new entry, and those who waited
for that entry would then all fetch it again.

**Rules.** We meant to leave them all to http-cache-semantics 3.0, and read its source first. It matches directives by case, so `public, Private`
is stored. It compares only the first line of a varied field, shares a `public` response with its `set-cookie`, keeps every
request's headers, tokens included, and drops repeats of a response's field. It has no stale directives. So at first it decided only which statuses
are stored and for how long, from fields that we had normalised. Since [the short way](short-way.md), `policy.rs` decides that too.
Ranges are http-range-header's, and dates httpdate's.

## Choices

| Question | Chosen | Other options, and why not |
| --- | --- | --- |
| What a waiter gets | It looks the key up again, as any request does | Handing it the leader's response needs a second copy of every rule |
| Whether waiters read a body as it arrives | No. Only the leader does, after 50 ms | A body that broke off or outgrew the limit would fail them all. Holding the leader too would stall live segments |
| How long they wait | 5 s, and not at all if the last response could not be stored | Without the second rule every private GET on a cached route waits for a stranger's |
| A purge during a fetch | A table of fetches, and a ticket that a purge voids | Striped epochs need no table, but writes on a cached route would void strangers' fetches |
| Variants | A marker under the URL, with an ID that its variants' keys carry | A list in one slot needs a cap, and `accept-language` alone passes any small one |
| Memory | Bytes are charged until their last reader drops them | By the store's weights alone, slow readers could pin any number of evicted bodies |
| A bad token on a route with `user` | 401 | Passing it on changes less, but an operator who names `user` may have no check behind it |
| `s-maxage` with `stale-while-revalidate` | Stale use is allowed | RFC 9111 has `s-maxage` forbid it, but a backend that writes both means it |

A token's signature is checked once, and its hash is kept until it expires or the keys are reloaded. We did not time that.

## What we got wrong

All were found before a release, the first three by a tester from outside.

- **A 304 replaced `vary`**, as RFC 9111 section 3.2 says to. A CORS layer that ran on the 304, where the handler did not, shortened
  `origin, authorization` to `origin`, and Bob got Ann's body (F542). A 304 now only adds to it. An unmarked 304 also gave its caller's own fields to all.
  The seeded crowd in `cache_model.rs` had no validators, and so missed both.
- **A write removed only its own pool's response**, so a canary went on serving the old one (F544).
- `x_http_method_override` was not taken for the override that CGI reads it as.
- A write whose outcome was unknown removed nothing.
- `cdn-cache-control: private` was ignored, and two of the three forms of `expires` counted as expired. The public tests showed these.
- The client compared `cache-status` when it went on with a download at another edge, so a miss there and a hit here failed it.
  Released phones still do, as they do with any request ID.

## The public tests

http-tests/cache-tests at 3945015, beside nginx 1.30.6 with that project's own configuration. Few of its responses are marked `public`, so as it
stands it mostly shows that we store none of them. We also ran it with `public` added to each response.

| Passed | Required, of 177 | Optional, of 151 |
| --- | --- | --- |
| As it stands: the edge | 26 | 11 |
| As it stands: nginx | 106 | 97 |
| With `public`: the edge at 662292f7 | 147 | 105 |
| With `public`: the edge after the fixes above | 152 | 109 |
| With `public`: nginx | 104 | 97 |

Of the 25 required ones that we do not pass, 19 depend on an optional behaviour that we lack: storing errors and unknown statuses,
`cdn-cache-control`'s lifetimes, or serving stale unasked. Two fail because we added `public` (`other-authorization`, `headers-store-Cache-Control`).
Three want something stored that we do not store, and one sends an unknown transfer coding, which gets 502.
