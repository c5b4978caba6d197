# Rides behind stalled transfers

Superseded by [memory-account.md](memory-account.md) for the limit of 1 MiB and its reserve.

**Problem.** With a connection held to 1 MiB, a phone that left 100 or more large responses unread delayed its own rides by up to 30 s: 529 of
2,876 in an audit, after four earlier fixes ([proxy-cost.md](proxy-cost.md#what-the-limit-broke)). Each of those had closed the one hole that a trace showed.
This time we listed all that a ride needs, asked who else can take it, and wrote the tests first (`crates/edge/tests/it/stalls.rs`). All five failed.

| A ride needs | What took it | Remedy |
| --- | --- | --- |
| A stream | Bulk requests opened them all | The client keeps up to a sixth of the server's first limit from bulk requests |
| That stream back | noq announces streams only past an eighth of its limit, and ignores STREAMS_BLOCKED. Behind 500 open streams of 512, only 12 more requests ever ran | The edge makes noq announce them once half of the free ones are held back |
| Memory at the edge | The reserve closed once 64 KiB waited for credit. An HTTP/2 backend passes that with five responses, since hyper hands over 16 KiB at a time | The reserve counts only the requests that were started on it, until their responses have left |
| To be told from a tile | Downloads asked for singly and with no priority were each taken for a ride, and filled the reserve | Eight open siblings make a burst, as four within 10 ms do. A guess may fill only part of the reserve |
| The same, when an outage has bunched ten rides | They made a burst, and waited behind the stalled one | While that is stuck, requests with no priority that are unlike any stalled response pass through the reserve |
| Credit for its response | A response of unknown length passed for a small message piece by piece, and took the credit kept for those | In a burst it is ranked as bulk from its head on |
| The same, for a receipt of 3 KB | Over 1,200 bytes and with no priority it was bulk | Up to 8 KiB it may use half of what is kept, and up to 64 KiB if it is marked urgent |
| The same, behind a trickle | The next audit: `u=3` is bulk to the client, but its pieces ranked as small messages and took what is kept. Rides waited up to 46 s. An unread event stream could do the same | Credit follows the whole message and not its rank. Anything marked as bulk leaves all that is kept, and an unmarked stream that has passed 2,400 bytes leaves three quarters (`crates/lab/tests/promises/credit.rs`) |
| The same, with no `content-length` | Its head and framing counted towards its size, and an urgent upload became bulk at 8 KiB | Only the body counts, and an urgent one may reach 64 KiB either way |
| Memory for a payment's body of 9 KB | Stalled responses had used up the overdraft too, so 18 of 20 were refused | The first 64 KiB of keyed bodies are granted whatever else is held |
| Credit for its request | Two uploads that a backend did not read held the edge's window, and noq returns credit an eighth at a time | The edge returns scarce credit after each read, as phones already did |

The rule of open siblings replaced a second guess in the backlog, which had its own idea of what a sibling is. The first segment alone made tiles and rides under `/api` one
family. Skipping `api` and a version, and adding the depth (4c167de), failed the audit again: `PUT /h1/rides/7/position` passed for a sibling of `GET /h1/packs/3/data`, and all such rides
waited 22 s to be rejected. Siblings must now agree in their method and in every segment with no digit or dot. That misses `/users/ann/avatar`, but a tile taken for a ride costs
a few copies, and a ride taken for a tile can be lost.

**Not built.**

| Option | Why not |
| --- | --- |
| Cut off the response that has stalled longest when a ride has no room | It is the only remedy that needs no guess, but unmarked downloads would then evict each other, and an app that reads its responses in turn would get errors |
| A second connection once the first is clogged | It needs the same guess to keep the second clear, and gives one phone 2 MiB of the edge |
| A small stream window that grows as the app reads | The right cure for credit: 128 unread responses would fill the phone's window, where two now do. noq's stream window is fixed |

**Wrong guesses.** We suspected a single leak past the 48 KiB that a response is promised before its head. Reading the code showed one, for responses of unknown length, but
the design was at fault: a reserve that depends on what bulk traffic holds is no reserve. We also thought that the client would have to keep 60 streams,
to cover noq's eighth. Making the edge announce sooner brought that to 29. The first version of the test sent its unmarked rides back to back on loopback, where they are a burst.
