# Mutual TLS, a host and stickiness for pools

## The problem

Each of three public configurations that were ported to 0.5.0 kept its second proxy, partly for these three settings. A backend that insists on HTTPS, as Django's `SECURE_SSL_REDIRECT` does, also failed the edge's health check, because probes lacked `x-forwarded-proto`. It then served reads, and got no payment.

## Stickiness

| Option | Why not, or why |
| --- | --- |
| A cookie that the edge sets | It survives a new address, but most apps keep no cookies. It would also stop responses from being shared, and change what tells a payment's caller apart. |
| A table of clients at each edge | A phone that fails over to its spare edge would lose its backend. |
| A ring of hashes | It needs about 100 points a backend for even shares, and a rebuild at each step of `slow_start`. |
| **Rendezvous hashing with weights** | It stores nothing, and its distance is one more field of the ranking that picks a backend, so health and priorities work as before. It costs a hash, and a logarithm for each backend. |

Three parts of the pool would have sent a client elsewhere while its own backend was well. A hedge could be answered first by a backend with no session. An ejected backend's trial took any request. And at an edge's start, whichever backend passed its first probe first took everyone. All three now go by the client's own backend. A full backend is waited for, since a spill would lose the session.

The first version knew a client only by a header or its address, though the manual named the verified user too. A test from outside sent one token from 19 addresses, and reached all four backends (F2760).

## A refused certificate

In TLS 1.3 a client finishes its handshake before the server has seen its certificate. So the edge wrote a payment, and only then learned of the refusal, which looked like a crash and left a doubt.

The first fix took an alert about the certificate, on a connection that had brought nothing else, as proof that the request had not run. That passed against rustls. Python's asyncio sends no alert and just closes, and a test from outside left 7 of 16 payments in doubt (F2761).

| Option | Why not, or why |
| --- | --- |
| One passed probe before a backend gets writes | It misses a certificate that expires, or a root that is withdrawn, while the edge runs. |
| An `OPTIONS /` on each new connection | Some servers drop it or close after it, and each payment would pay a round trip. |
| **Wait for the session ticket** | A server that has asked for a certificate may send a ticket only after it has accepted that. A resumed session needs no wait, so few connections pay the round trip. |

A backend that sends no tickets is waited for once, and the alert then remains the only proof. HTTP/2 needs neither, since a connection is not used before the backend's SETTINGS.

A new certificate first only retired HTTP/2 connections. A test showed that a busy HTTP/1.1 connection kept the old one for good. The certificate and the `host` now count as part of a pool's trust, whose change already replaced every connection.

## Probes and `via`

A probe's `x-forwarded-for` is the edge's own end of the connection. Loopback would have been simpler, but a backend that limits its health path by the real address would have begun to refuse it.

nginx compresses nothing for a request that has `via`. Leaving the header out would have mended that for every route. RFC 9110 section 7.6.3 requires it of a gateway, and 0.5.0's manual promises it. nginx also has a reason: by default it sends no `vary`, so a cache would give its gzip to anyone. So `via` stays. A route either compresses by itself, or removes the header.
