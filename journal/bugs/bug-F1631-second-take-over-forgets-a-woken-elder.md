# F1631: A second take-over forgot a woken elder of 0.4.0

The outside test of the edge's fixes found it, as a remainder of [F1378](bug-F1378-hung-elder-beside-0-4-0.md). An edge of 0.4.0 was taken over, hung past its `drain_timeout`, and woke with a payment under way. A third edge took over, cached the ride, and served it as unpaid after the payment.

**Cause.** The woken edge closes its tie at once. Its heir left closed ties out of its offer. An heir of 0.4.0 did pass the tie on, but the third edge watched no process behind a closed tie, since its ID might have been reused.

**Fix.** A tie is offered for as long as it keeps the edge from caching. The heir watches the process behind a closed tie too, unless that started after the edge that makes the offer, and so cannot be an elder.

**Test.** `take_over::rollbacks::nor_after_one_that_follows_its_waking`. The chain with 0.4.0 in the middle was played by hand.

**Cost.** If the ID was reused before the offering edge started, or `/proc` cannot be read, an unrelated process can keep the cache empty until it exits or the edge is restarted. That takes a closed tie to an edge that may be of 0.4.0.

**What is left.** A third edge of 0.4.0 cannot be told to cache nothing. That is part of F1378.
