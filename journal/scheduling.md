# The order of streams

Superseded in part by [urgency](urgency.md): the vanguard's length, and the place of unmarked messages.

Figures are from virtual time on `city`.

noq orders streams when they are written to, cannot reorder them, and lets a download take all of the send buffer and the
peer's credit. So our layer queues the data. It takes a write only within credit, which the tap reads from the packets, and
keeps a part of the buffer, the credit and the window for urgent data.

## Within one urgency

| Order | Tile p50, ms | Lost packets that delayed a stranger, of about 1,630 (standard / default) |
| --- | --- | --- |
| Shortest first, aged by bytes served | 342 | 250 / 55 |
| Stream ID | 393 | 10 / 0 |
| Shortest first within each 16 stream IDs | 367 | 8 / 0 |

Shortest first was my first choice. But when later requests can pass earlier ones, a tile that slips by one packet is
overtaken by the whole of the next burst: one lost acknowledgement moved a large tile by 275 ms. Fixed groups keep half of
the gain with an order that does not depend on timing. The remaining cases were the controller's start, not the order (see
congestion-control.md). Groups of 64 gave 304 ms where 16 gave 352 on the reference workload, but were not checked for
isolation.

## Waves

Tile p99 missed its aim, and I expected loss recovery to be the cause. Order mattered more. A tile is late when it is in
its burst's last round trip, and with groups of 16 that holds tiles of every size. Sorting the whole burst leaves only
its few largest there. So the group is now a *wave*: the streams opened with no pause of 50 ms, at most 128.

Three fresh reference workloads, tile p50 / p99 in ms:

| Order | `clean` | `city` | `fading` | `rural`, no priority |
| --- | --- | --- | --- | --- |
| Groups of 16 | 287 / 667 | 345 / 815 | 324 / 871 | 1,405 / 6,018 |
| Shortest first within a wave | 225 / 616 | 283 / 784 | 257 / 804 | 1,129 / 5,183 |
| Shortest first, with no groups | 220 / 631 | 275 / 800 | 249 / 818 | 888 / 5,778 |

The last two rows on `rural` also have the cheaper burst requests of repair.md. No groups at all is worse at p99, as
large tiles wait through the next burst.

Waves broke isolation in two ways, which the test that loses each packet once found (of about 1,625 losses, standard mode):

| Design | Losses that delayed a stranger | Why |
| --- | --- | --- |
| Waves alone | 250 | The first responses filled the send buffer, and a short late one waited a round trip for room |
| Long messages leave room in proportion to their length | 250, then 8 in a second form | Still a threshold that timing could cross |
| A crowded buffer admits only what is within 128 KiB of its turn | 3 | A tile that was a packet short when shorter ones arrived waited 98 ms for them |
| ... and the wave's first 48 kB go unsorted | 2 | Losing the first requests changed which those were |
| ... and instead its first 8 streams, not counting a leading ride | 0 | |

The unsorted vanguard costs 17 ms of tile p50 on `city` and 2 ms of p99. The race remains possible in principle, when
requests take longer to arrive than the vanguard to leave. [crawling-links.md](crawling-links.md#failures-on-ev-do) has since halved it, and
keeps a wave open under overload.

## Between urgencies

Less urgent streams get one byte for every three that pass them. Under a flood of urgent requests at twice the link's rate,
tiles had 27% of the link.

That share covered only streams that had data queued. Behind four large uploads, a one-byte request of urgency 7 got no
answer in ten minutes, as the uploads took each new byte of credit. Now the most urgent blocked writers owe the others a
byte of room for every three that they take. Among those others, the more urgent is still served first.

## Stream credit

A stream's credit comes back two round trips after it was opened, so a limit of 384 kept only about 170 requests in flight
at 300 ms. The limit now starts at 176 and grows to 512 as it is used.

The decoder stream lingers for 20 ms in the hope of sharing a packet. Its effect alone was not measured.
