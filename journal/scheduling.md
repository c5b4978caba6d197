# The order of streams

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

## Between urgencies

Less urgent streams get one byte for every three that pass them. Under a flood of urgent requests at twice the link's rate,
tiles had 27% of the link.

## Stream credit

A stream's credit comes back two round trips after it was opened, so a limit of 384 kept only about 170 requests in flight
at 300 ms. The limit now starts at 176 and grows to 512 as it is used.

The decoder stream lingers for 20 ms in the hope of sharing a packet. Its effect alone was not measured.
