# Values that live for less than a round trip

Figures are from `larkwire sim` at 300 ms and 5% loss, with 4 Mbit/s up and 12 down, seed 1. The workload is `--kind surges`
(4 phones, 40 s): 200 small requests every 300 ms for 3 s in every 5, where each 40 share a value of 200 characters. The raw
median is 1,679 bytes. The aims were 10% of that in standard blocks and 4% in compact ones, with waits no longer.

## The problem

A value is in use for 60 ms and its insert is acknowledged after 300. So only a block that may wait can use it, and the median
falls only once more than half of all blocks do. Two limits stood in the way, and no policy can get round either.

- **Blocked streams.** Each such block counts against the limit for nearly a round trip, so all of them together need about 190
  places, and more while a lost insert is resent. With 100, half of them at best can have one.
- **Room.** An entry stays until the last block that used it is acknowledged. That is roughly a second here, since among 200
  blocks one is nearly always lost. 17 values a second then hold 4 kB. In standard blocks the 2 kB that never change must also be
  copied each time that the table turns over. With capacity C, S bytes that stay and N new ones in each turn, the table turns at most
  (C - S - N) bytes a second, of which N / (S + N) are new. At best that is 370 bytes a second with 4 KiB, and 7,000 with 16.

## Options

Median bytes and p99 waits in ms, on a file of the same kind with a value of 134 characters (2 phones; raw median 1,610).

| Table, blocked streams | Standard | Rides / the rest | Compact | Rides / the rest |
| --- | --- | --- | --- | --- |
| 4 KiB, 100 (before) | 234 | 972 / 1,056 | 130 | 863 / 817 |
| 4 KiB, 512 | 234 | 984 / 958 | 31 | 697 / 708 |
| 16 KiB, 512 | 112 | 1,018 / 972 | 31 | 673 / 690 |
| **4 KiB that grow to 16, 512** | 113 | 954 / 962 | 31 | 702 / 713 |

With values of 320 characters compact blocks need the room as well: 269 bytes with 4 KiB and 512, and 31 with 16 KiB.

A fixed 16 KiB would be simplest, but a table fills whatever its size, and an edge would keep 12 KiB of stale entries for each
phone. So the edge offers 16 KiB and 512, and the client uses 4 KiB until 16 inserts are refused while 128 or more blocks are
unacknowledged. A standard encoder then sends Set Dynamic Table Capacity. A compact one announces the larger size from the start and
merely keeps under the smaller, which is safe because no entry leaves unless it says so. Neither needs a change on the wire.
The table does not shrink again, since a phone that has flooded once will again.

On `surges`:

| | Standard | Rides / the rest | Compact | Rides / the rest |
| --- | --- | --- | --- | --- |
| 4 KiB, 100 | 288 (17.2%) | 2,451 / 1,165 | 179 (10.7%) | 904 / 906 |
| Now | 116 (6.9%) | 1,093 / 1,069 | 31 (1.8%) | 719 / 676 |

Eight other mixes, with values of 64 to 320 characters shared by 24 to 70 requests, went from 12 to 25% to 6.2 to 7.3% in standard blocks,
and from 5.7 to 15% to under 2.1% in compact ones.

## What it costs

- Without repair (`--standard`), a lost insert holds up what follows for a round trip. The median wait in `surges` rose from 347 to
  447 ms while the p99 fell. With repair the median stays at 317. Over the eight mixes, standard p99s moved by between -49% and +12%.
- Insert counts wrap later, so in standard blocks some take a second byte: 0.3 bytes on the mean of rush hour. The medians of
  rush hour and six other apps, and the decoder's peak memory with them, are as before.
- The bound on one connection's memory at the edge grows by about 100 KiB, most of it for the longest instruction that a peer may send.
- Other HTTP/3 clients may fill the 16 KiB whether they need it or not. Responses keep 4 KiB and 100.

## A wrong guess

That the policy was at fault, since it turns such values away on purpose. Given the room and the places, the same policy takes them.
