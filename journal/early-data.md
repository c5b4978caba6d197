# Early data

## The problem

A stay in an app lasts under a minute, so many first requests follow a new handshake. On `city` a return's first answer took 300 ms at p50, and
the peers', which send 0-RTT, 186. rustls 0.23.49 takes early data only with tickets that the server keeps, and cannot save a client's ticket.

## What it gains

Virtual time, `sim --kind trips --apps starts --phones 1000 --seconds 30`, one seed. A return's p50 / p99 in ms. The phone keeps its IP address.

| | `city`: first answer | 40 tiles | `rural`: first answer | `fading` | kB up a stay on `city` |
| --- | --- | --- | --- | --- | --- |
| Before | 285 / 731 | 741 / 1,233 | 739 / 1,980 | 286 / 566 | 12.8 |
| Three hellos alone | 285 / 487 | 734 / 1,112 | | | 15.0 |
| Early data alone | 144 / 352 | 602 / 1,001 | 379 / 694 | 144 / 351 | 14.1 |
| **With four hellos** | 144 / 192 | 601 / 916 | 380 / 537 | 143 / 342 | 17.0 |

With three hellos it was 144 / 193 and 600 / 978. From there, each of these moved p99 by under 4%, and was dropped: four copies of an early request
in place of two (3.4 kB more), one copy of each tile's request (1.4 kB), and sending the oldest early packet again with each hello.
We expected more of the ring that keeps 0-RTT packets whose hello was lost. Without it p99 was 196, as copies do the same work. It stays because a
real edge queues its handshakes, and would otherwise drop every first flight.

## Two kinds of ticket

Kept tickets alone would have ended resumption across edges, so a lost zone would have cost each of its phones a full handshake.

| Option | Verdict |
| --- | --- |
| Put the session in the kept ticket's name | rustls draws the 32 bytes itself. |
| Two TLS configurations, chosen by parsing the hello | A second parser of hellos, and a connection could issue only one kind. |
| **One ticketer for each handshake, which tells rustls the kind of the ticket at hand** | Chosen. It relies on rustls asking each time. If that changes, early data stops and tests fail: QUIC reads none unless the store itself has given the ticket up. |

The store holds sealed sessions, so expiry and a change of secret need no rule of their own. The client files a kept ticket under its edge's address, and offers it only there.
It does not after a GOAWAY, a reset or a silence. `Client::close` used to count against its edge, which sent the next stay to another. It no longer does.

## A rejection

| Option | Verdict |
| --- | --- |
| HTTP/3 keeps the heads and sends them again | Our first design. The server that rejects may have another certificate, which neither the app's check nor the rule on hosts would have seen. |
| **Each read fails, and its call makes an ordinary attempt** | Chosen. The rejected stream IDs are opened and reset, so that a late cancellation cannot hit another request. |

A rejection proves nothing: whoever copied the flight may have spent the ticket. So such a read counts as one that may have run.

## Where it enters the client

Handing the navigator a link before its handshake would have touched every rule on racing, silence and refusal. A read instead goes ahead on the dial while its call waits
as before. If that dial wins, the read is the call's attempt.

## Unproven addresses

Someone with a ticket of their own can send early data from a forged address, and the backend would see that address in `x-forwarded-for`. So a read waits for the
handshake unless a token proves its address. The price is that a phone whose IP address has changed gains nothing, and nor does a client that keeps no
tokens. We have no figure for how often real phones keep theirs.

## A GET that is none

A test from outside found that a GET with `x-http-method-override: DELETE` ran early (F545). Such headers have many spellings, and a wrong guess costs one round trip, so any
header with `method` in its name now holds a request back, at both ends.

## Other stacks

ngtcp2's server on GnuTLS turned our early data down at first. rustls counts a ticket's age in whole seconds, and GnuTLS refuses an age above its own count.
Such a server so rejects some returns, which costs them their gain and no request.
