# A city's cache

## The problem

Ten cold edges of one city sent 42% of their tile requests to the origin, where one cache would send 21%. Each held the same
popular tiles, so the city had a tenth of the cache that it paid for.

## Nothing outlives its purge

An owner may be behind on the purge list, and knows nothing of a write or a purge at the edge that asks.

| Design | Why not |
| --- | --- |
| Share only while both have the same list | With purges every second, they never have |
| The owner must have reached the asker's number | Says nothing of writes, purges at one edge, or a line that was corrected |
| After a local change, ask the origin for a while | The owner may hold the old tile for a year, so no while is long enough |
| **The asker says how long ago the name last changed, and takes only what was fetched since** | Chosen. One rule for all of these, with durations and no shared clock |

An edge's start counts as a change of everything, since it cannot know what it had purged. So after a crash, what that edge
asks for is fetched once more, though its neighbours hold it. The alternative was to narrow the promise, and a restart may cost
time but never a right answer. A take-over hands the changes on, so a release costs nothing.

## A loan is whole or nothing

Forwarding the request as to a backend would stream, but an owner that froze in mid-body would fail the client, and the
owner's guards and steps would run a second time. So the owner sends a stored entry, in the take-over's record, and the asker
can turn to the origin at any moment. The response's head is the acceptance, and a byte every 100 ms shows that the owner
still waits for the origin. That needs no 1xx, which the pools' HTTP/2 does not carry.

Neighbours' requests wait only for fetches from the origin. Otherwise two edges whose directories differ could wait for each other.

An owner may have sent a read to the origin and lent nothing. The asker then may no longer say "not processed", so the owner says
when it has surely sent nothing.

## Knowing each other

Accepting any certificate and signing each message would leave clients' credentials open to a machine in between. Trusting
the edge's own certificate fails during a renewal. An Ed25519 key that is drawn from the fleet's secret gives every edge the
same certificate for a name under `.invalid`, and the pools' TLS then works as it is.
