# A route's steps

## The problem

Three public configurations were ported to 0.5.0 as a new user would port them: 0 of 19 routes of an Envoy gateway, 10 of 22 behaviours of an API's nginx, and 5 of 17 of a tile server's. Every user therefore kept a second proxy, which costs a hop and hides a payment's true result.

## Decisions

**Where a rewrite takes effect.** The first plan changed the head's URI, and kept the old one beside it for the fingerprint. That made four readers of the URI wrong by default: the fingerprint, the cache's key, the take-over's areas, which go by routes' prefixes, and purges. Now the head keeps the client's URI, and only the two writers to backends ask for `backend_target`. A new reader is right by default.

The cache's key then no longer said what the backend had been asked, and a reload from `/v1` to `/v2` would have served the old responses. So the key has a digest of the route's rewrite and request headers. Keying by the backend's path was the other option. It would have shared responses between two routes that set different headers, such as a tenant's.

**Who owns a rewritten path.** The first guess was the existing rule for look-alike paths, which keeps only what both routes allow. It turned the cache off for `/tiles` → `/` whenever `/` had none, and emptied `refused_statuses`. So owners lend their guards and their users, and nothing else. Writing the property showed one more gap. With `/` guarded and `/public` open, `/x/PUBLIC` has the open owner by the loosest reading and the guarded one at a strict backend. A rewritten path must now have one owner under all readings, as a direct path must have one route.

**Whether `respond` guards anything.** Operators write `location /metrics { return 404; }` as a guard, so a rewrite must not lead round it. They also write a catch-all 404 beside `/api` → `/`, which would then close everything. A refusing route closes its path only against shorter prefixes, which serves both.

**A redirect for a payment.** With a plain answer, a payment that had run before a reload would have been told "not processed, go there", and could run under another host's keys. The ledger is now asked first. An error needs no such question, since it sends nobody anywhere.

**Variables.** `{name}` clashes with the JSON of headers such as `nel`, and `$name` with ordinary dollars. `${name}` clashes with neither, and an unknown name fails the check.

**`rewrite_redirects` is off.** nginx maps `location` back by default, and Envoy never does. A backend that is told its public prefix already writes it, and under a rewrite to `/` would get it twice.

**Early data.** HTTP/3 already holds a read whose address has no token. A token only shows that its holder had the address in the last hours, so under `allow_from` or `deny_from` a read always waits for the handshake.

**Guards in both directions.** At first only a rewritten path had owners. A test from outside showed two gaps. `/v2/secret` on a catch-all route skipped the guards of `/secret` → `/v2/secret`. And `/public/h` carried a client's `x-tenant` to a handler whose own route always sets it. Both now fail closed, as the rule for narrower hosts does, and a route of its own opens the path again.

**Chains of servers.** The readings of a path were a fixed list, and each outside test found the next one that it lacked. The last was two decodings, a drop of `;parameters` and a third decoding. A longer list would have failed at four. Refusing every path that changes after two decodings would have refused a URL within a URL within a path. So the edge now applies five habits, one at a time, until no new reading appears, and refuses a path with over 16. Writing the habits down showed one that no list had: a gateway that decodes `/pay%3F` hands the next server `/pay?`. A path with no `%`, `;`, `\` or leading `//` still allocates nothing. The cost for other paths was not measured.

**Closed paths, again.** Two outside tests found that a closed path was closed only as the client spells it. Under `/api` → `/v2`, closing `/api/internal` left `/v2/internal` open (F2840), and an `exact_path` closed one spelling (F2841). The property test had passed, since its oracle had the same idea of a closed path as the code. A preflight also passed a route's password and got the body of its `respond` (F2845).

**The fleet behind an edge that traces.** `fleet` took an added `x-request-id`, or a new parent in `traceparent`, for damage. Leaving both headers out of the fingerprint would have hidden damage to the very values that change with each request, and would have merged requests that differ in nothing else. A backend cannot tell an added header from a sent one. So under `--edges-trace` each request says what its edge may write, and without it the check is as it was.

**An unknown `kid`.** Three designs were weighed. Refusing at once and reading behind fails the first request after each rotation. Holding every such request until the next allowed read lets junk tokens sit for 5 s each. The edge holds only those that cause a read or find one under way, and refuses the rest at once. The wait comes before admission and starts the request afresh, so no rate limit counts it twice.

**Verifying tokens.** jsonwebtoken 9 cannot parse a header whose `alg` is `Ed25519`. Giving it a substitute header with its signature check off would have hidden the real check. It now checks only signatures, and the four registered claims are checked here. Half of those checks were ours already, to correct the library's leeway and its reading of `nbf`.

**The plain port in a take-over.** Handing its socket over would have added one to the offer, which a 0.5.0 successor would not read. The successor binds beside the old edge with `SO_REUSEPORT` instead, and the old one empties its queue before it closes.

## The ports

The three configurations were chosen for being well known, and before any step was written. A behaviour is a route, or a directive that a client, a backend or an operator can observe. Buffer sizes and `sendfile` are not counted. The count is a model's, and differs from that of the first ports, whose lists were not kept.

| | Ported | Not ported |
| --- | --- | --- |
| Supabase (`docker/volumes/api/envoy/lds.template.yaml`) | 18 routes; CORS; the forwarded host; port; prefix; time limits; WebSockets; a host for one service; a default header; the dashboard's password; removing it; API keys; the admin's key; a key in the query; a key's token in `apikey`, `x-api-key` and `authorization`; an access log | a key's token in the query; normalized paths; no escaped slash; no underscore |
| Sentry (`nginx.conf`) | an access log; the body's limit; trusted balancers; `host`; the client's address; the scheme; a request ID; the read limit; names that are looked up again; kept connections; large heads; three plain routes; files with a header; a rewrite; a hidden header | no TLS; the send limit; a route by regular expression |
| TileServer GL (`docs/deployment.rst`) | TLS with HTTP/2; two names; 404 for the root; 404 for the icon; forwarding headers; `x-real-ip`; hiding the backend's grant; a grant for one origin; a cache; a week's lifetime; its size | clients' certificates |

That is 61 of 69, or 88%, which is just short of nine tenths. The ports are why these were added: variables, `default` and `set_on_success`, `exact_path`, `api_keys` with `owner_header`, `passwords`, `files` and presets. Without presets the gateway's file repeated the same four settings on 16 routes.

Three of the misses are refusals that the edge makes more narrowly, and a switch for each would only add ways to break clients. Clients' certificates and routes without TLS are the real gaps.

## What the fuzzer found

The seeded property test passed 100,000 cases. The same check under libFuzzer failed three times in minutes, and then ran for 500 s with no failure. Each find needs a backend, or a chain of them, that decodes twice.

| | Path | Cause |
| --- | --- | --- |
| F2620, also in 0.5.0 | `/a%20%252f` | The quick way for plain paths assumed that no path has a space, but a decoded reading can. |
| F2621 | `/a/b%252f%20/c` | A rewritten path with no owner by its first reading was not compared with its others. |
| F2622, also in 0.5.0 | `/;x%2fy/a%252f` | Parameters were dropped before one decoding or after all, and never before two or between them. |

A chain that decodes twice, then drops parameters and then decodes again is still not among the readings.

## What the steps cost

`bench/scale/steps.py` ran all five proxies at once, with 250 phones each on the reference workload, on a busy machine. "Before" is the build from before this round's work, so its gap to "edge" also has the new histograms and everything else of the round. Figures are µs for an answer.

| Run | Before | Edge | Edge with steps | nginx | nginx with steps |
| --- | --- | --- | --- | --- | --- |
| 1 | 81.2 | 84.8 | 95.9 | 92.7 | 93.5 |
| 2 | 84.4 | 86.8 | 98.3 | 93.1 | 94.7 |
| 3 | 84.8 | 88.4 | 99.5 | 96.3 | 98.7 |

The steps cost the edge 11 µs and nginx under 3, which is a miss. The guess had been 2 µs. Every request there takes the costly way, since its rewrite has a guarded owner. In a profile of 9,175 samples against 8,111 with no steps, no function stood out:

| Added samples, about | Where |
| --- | --- |
| 170 | Compressing five more response headers, for which nginx uses no dynamic table |
| 100 | Editing the request's fields, and keeping those that were removed |
| 80 | Copying the route's settings to add its owner's guards |
| 70 | Reading the rewritten path for its owners |
| 110 | The allocator and reference counts |

Three savings followed: a worker keeps its combined routes, removed fields are dropped, and a rewritten URI is made only for HTTP/2. They were timed only together:

| Run | Before | Edge | Edge with steps | nginx | nginx with steps |
| --- | --- | --- | --- | --- | --- |
| 1 | 81.2 | 83.6 | 91.5 | 90.7 | 91.9 |
| 2 | 91.1 | 94.3 | 102.6 | 97.1 | 100.6 |
| 3 | 88.0 | 90.7 | 100.3 | 95.9 | 97.5 |

The steps now cost 8 to 10 µs, and the edge with them is level with nginx or up to 3% over. With no steps, all of routing and admission took about 1% of the samples. How much of the 3 µs over "before" is the new table's was not measured. The next step is to encode a route's constant response headers once, as a stored head's are.
