# Saved tickets

## The problem

On `city` a connected phone's small requests are within 15% of their floor, and what is left of their p99 is the start. A restarted app had its first answer after 311 ms, where quiche takes 185. Two things stood in the way. The client's ticket died with its process, and the edge's record of it died with the edge's.

## The client: which library

| Option | Verdict |
| --- | --- |
| rustls 0.23.49, the newest release | A ticket has neither a public constructor nor an encoding. |
| rustls 0.24.0-dev.4 | It can write one out, but `from_slice` is compiled only for its own tests. When that changes, `saved/boring.rs` and `saved/keys.rs` can go. |
| Thirty lines added to rustls | It worked in a study, but is a fork. |
| Have rustls make the ticket anew, in a handshake with itself under a rigged key schedule | Public calls only, but a trick on a library that guards this on purpose. Not built. |
| BoringSSL for all handshakes | Every edge would parse strangers' hellos in C++, and every build would need cmake. |
| **BoringSSL for the QUIC handshakes of a client that has a folder** | Chosen. `quic::tls::Session` is the seam, with seven methods. Our verifier still judges the chain, and `ring` still protects the packets. |

It adds about 1.4 MB of code to an x86-64 library at `-O2`, and 7 minutes of CPU to a cold build. It links the C++ runtime. We have not measured it in a phone's profile, or its CPU on a phone, and it has never been compiled for Android or iOS.

We first turned the feature on in the command too. That broke `cargo install` on a machine with no cmake, so only the bindings have it by default.

## The client: the store

| Option | Verdict |
| --- | --- |
| `save_tickets()` and `restore`, as for saved state | An app that is killed restores a used ticket, and two processes restore the same one. |
| One file under a lock | iOS ends an app that is suspended while it holds a lock in a shared folder. |
| **A file for each ticket, and whoever deletes it may use it** | Chosen. There is no lock and no fsync, and a checksum catches a torn file. |

A file's name and checksum are bound to the roots, the pins and the server's name. The platform's roots cannot be listed, and a certificate can expire, so the chain is also verified again before a saved ticket is used.

An early answer comes a round trip before the next ticket. A command that ended at once would have had a ticket every other run, so `close` waits for it.

## The edge: any edge, with rustls

rustls admits early data only with a ticket that is a 32-byte name of its own choosing, and asks us for the session.

| Option | Verdict |
| --- | --- |
| Hand the store over at a take-over | It helps neither after a crash nor at another edge. |
| Ask the edge that issued it | A channel between edges, on the path of a handshake, and useless once that edge is dead. |
| Rewrite rustls's NewSessionTicket, to hold the sealed session | It would serve every client, but is a piece of a handshake of our own. |
| **Seal the session into the address token** | Chosen. A read runs early only with that token anyway. It is valid QUIC, and a Retry's token passes the session on. The store stays, for clients that keep no tokens. |

The price is that a copied flight runs once at each edge, and no longer once in all. Each edge keeps a register of the names that it has seen in four minutes, since TLS finds a hello stale after one. A full register, or a clock that was set back, turns early data down.

The token grew from 45 to about 190 bytes. That overran a packet, because the frame had been taken to need 80 at most. The seeded simulation found it.

**A trap at scale.** The log of used tokens counted every token as used that was older than the 65,000 which it remembered. At 30,000 phones on 16 workers, that would have cut a token's 6 hours to about half an hour. A token that the log has forgotten is now good again, as RFC 9000 section 8.1.4 allows. How often a copy runs does not rest on that log, since early data has its own register.

## What it gains

p50 / p99 in ms on `city`, for three seeds.

| | With no saved ticket | With one |
| --- | --- | --- |
| A restart's first answer, on real sockets, beside the build before | 312 / 482, 314 / 489, 310 / 490 | 155 / 210, 153 / 203, 152 / 212 |
| The same in virtual time | 294 / 451, 294 / 463, 294 / 451 | 145 / 200, 145 / 195, 145 / 198 |
| Its first screen | 744 / 1,115, 746 / 1,157, 748 / 1,123 | 602 / 935, 601 / 900, 604 / 930 |
| Small p99 on whole trips of the held-out apps, without the stays that are launches | 317, 316, 319 | 205, 218, 207 |
| The same with them, beside the build before | 331, 330, 321 | 317, 318, 318 |

The last row hardly moves. Every simulated phone begins with a first launch, which takes two round trips, and those are over 1% of a short run's small requests.

Real sockets are `fleet --kind trips --apps starts --phones 150 --seconds 25`. Virtual time is `sim` with 500 such phones for 30 s, or 200 on whole trips. The switches are in [launch-switches.patch](studies/launch-switches.patch).

## From a new address

The token proves only the address that it was given to. From another, the read waits at the edge for the handshake. We measured running it at once, in virtual time.

| A restart from a new address | First answer | First screen |
| --- | --- | --- |
| With no ticket, and the old address | 294 / 451 | 746 / 1,123 |
| **The read waits** | 281 / 338 | 730 / 1,047 |
| It runs unproven | 145 / 588 | 717 / 1,230 |

It halves the median and makes p99 74% worse, probably because an edge may send an unproven address only three times what it has heard. It would also let a forged address reach backends and limits by address. So it is not in the product, not even as a setting.
