# Tuning the peers

A ratio to the best peer means little if the peers run on their defaults. This is how each got its settings.
Every run is the reference workload, 100 phones for 40 s, on real sockets behind `larkwire link`. Waits are in ms.

## What is compared

All stacks are reverse proxies in front of the same backend and send the workload's real headers. Each answer is
checked: its body, and the backend's fingerprint of the request that it received. Bytes are counted by the link.

- **nginx.** conda-forge's build (1.31) has no HTTP/3 module, and Debian 12's is too old. `bench/debian13.sh`
  unpacks Debian 13's 1.26.3 into a folder and runs it on its own C library. Its limits on requests per connection,
  streams and stream buffer are raised, and backend connections are kept. It has no setting for congestion control.
- **Caddy** 2.11 has none either. On `city` its interactive p50 was 880, and 3% of requests had no answer 30 s after
  the workload ended.
- **quinn.** `h3-quinn` cannot set a stream's priority, so a thin adapter does, at both ends. The packet size is
  fixed at 1,452 bytes.
- **quiche** takes only as much as fits its congestion window, which would leave an urgent message waiting outside
  its scheduler, so its send capacity is raised. Packets leave at the times that BBRv2 gives them. It is told to
  advertise an acknowledgement delay of 1 ms, which shortens the other end's probe timeout.

The quinn and quiche rows tune the client too. nginx and Caddy get the stock client.

## The search on `city`

An idle 32-core AMD EPYC, 32 runs at a time, seeds 1 and 2. Windows are in packets. "Wide N" is a first and least
window of N with pacing off. quiche's loss threshold is its default of 1.5% unless stated.

| Stack | Interactive p99 | Tile p50 | Tile p99 | MB |
| --- | --- | --- | --- | --- |
| nginx | 1,457, 1,475 | 518, 519 | 2,053, 2,304 | 311 |
| **quinn, first window 200, 5 ms acknowledgements** | 1,196, 1,386 | 403, 403 | 1,312, 1,397 | 303, 304 |
| the same with 1 ms | 1,274, 1,133 | 406, 408 | 1,617, 1,452 | 304, 303 |
| the same with 30 at the client | 1,288, 1,230 | 403, 404 | 1,380, 1,411 | 301 |
| the same with 100 at the server, 10 at the client | 1,220, 1,314 | 433, 433 | 1,714, 1,692 | 301 |
| the same without round robin | 1,357, 1,461 | 406, 405 | 1,362, 1,874 | 303 |
| quiche | 910, 936 | 873, 838 | 12,657, 29,065 | 301, 299 |
| quiche, round robin | 907, 864 | 937, 927 | 31,621, 37,585 | 300, 299 |
| **quiche, loss threshold 40% at the server** | 868, 890 | 578, 559 | 3,731, 4,927 | 300 |
| quiche, server wide 60 | 1,015, 1,081 | 465, 457 | 1,593, 1,578 | 300 |
| quiche, server wide 100 | 1,044, 1,052 | 448, 454 | 1,536, 1,754 | 299 |
| quiche, server wide 140 | 887, 1,038 | 455, 451 | 3,500, 1,691 | 299 |
| **quiche, server wide 100, threshold 40% at the client** | 1,113, 1,066 | 431, 430 | 1,203, 1,342 | 299, 300 |
| **quiche, server wide 100, client wide 30** | 1,324, 1,201 | 425, 418 | 1,205, 1,174 | 304 |
| quiche, both wide 100 | 1,326, 1,339 | 422, 419 | 1,222, 1,199 | 305 |

The rows in bold and nginx on the other cases, seed 1, as interactive p99 / tile p50 / tile p99:

| Stack | `fading` | `rural` | `clean` | `city`, no priority |
| --- | --- | --- | --- | --- |
| nginx | 1,493 / 480 / 2,079 | 15,180 / 1,907 / 18,170 | 653 / 326 / 944 | 1,554 / 513 / 2,636 |
| `quinn` | 1,200 / 362 / 1,567 | 3,508 / 1,370 / 7,168 | 483 / 316 / 968 | 1,300 / 404 / 1,382 |
| `quiche` | 650 / 594 / 4,272 | 2,402 / 3,881 / 27,656 | 261 / 395 / 2,916 | 3,201 / 538 / 4,358 |
| `quiche-wide-down` | 757 / 412 / 1,436 | 2,914 / 1,513 / 9,175 | 288 / 337 / 758 | 1,773 / 428 / 1,786 |
| `quiche-wide` | 947 / 372 / 1,207 | 3,959 / 1,400 / 6,500 | 435 / 317 / 878 | 1,358 / 420 / 1,218 |

No setting is best at everything, so the comparison keeps all four and takes the best peer for each figure
separately. That is a harder bar than any one peer. For one set of defaults, all three quiche rows now have the 40%
threshold at both ends.

Two settings that were left out beat these on one figure each. Untuned quiche had an interactive p99 of 2,103 on
`rural`, by leaving 1,703 requests unfinished. Both ends wide 100 had a tile p99 of 6,017 there.

## Cold start

A lower assumed round trip resends a lost handshake packet sooner. With 100, 50 and 25 ms, quinn's p99 from connecting
to the first answer was 4,202, 3,539 and 3,340 (900 phones, the worse of seeds 1 and 2), so it assumes 25. The runs
above assumed 100, which matters only until the first sample. quiche, at 4,628 where quinn had 2,879 on another seed,
was left at 100.

## The hedging peer

A team that cannot change its QUIC stack can still send each small request several times. The app here sends a copy every so often
until one is answered, and then cancels the rest, so that a stalled uplink is not left holding them. The search ran 40 phones for 40 s with
seeds 101 and 102, which the published figures do not use. The machines were busy (1% of packets up to 55 ms late), so only large
differences count. The means are geometric, with waits cut off at 15 s, over `city`, `fading` and five recorded links with 8% loss, and one with none.

| Stack | Copies, ms apart | Interactive p99 on `city` | Mean interactive p99 | Tile p50 | Tile p99 | MB |
| --- | --- | --- | --- | --- | --- | --- |
| quiche | 1, 10 | 762 | 1,889 | 2,035 | 10,082 | 123 |
| quiche | 1, 40 | 601 | 1,587 | 1,430 | 8,566 | 123 |
| quiche | 2, 100 | 450 | 1,674 | 1,606 | 8,684 | 125 |
| quiche | 3, 10 | 429 | 1,611 | 2,019 | 9,460 | 132 |
| **quiche** | **3, 40** | 296 | 1,460 | 1,884 | 8,233 | 132 |
| quiche | 5, 10 | 433 | 1,819 | 2,513 | 9,554 | 141 |
| quiche | 5, 40 | 346 | 1,473 | 2,198 | 7,908 | 136 |
| quiche | 8, 20 | 672 | 2,113 | 4,050 | 11,410 | 151 |
| **quiche, server wide 100** | 3, 20 | 325 | 1,527 | 691 | 4,049 | 132 |
| quiche, and client wide 30 | 3, 20 | 653 | 2,121 | 538 | 3,214 | 133 |
| quinn | 3, 20 | 625 | 2,814 | 606 | 4,269 | 132 |
| quinn | 5, 40 | 699 | 2,824 | 606 | 4,565 | 138 |

More copies soon do harm: neither stack compresses headers with a table, so each copy takes 1.1 kB of the uplink. With a paced client,
one phone now and then got nothing through for the rest of a run, which never happened with an unpaced one. So the comparison keeps the two rows in
bold, with 40 ms, and a third whose client is unpaced with a least window of 12.

## Wrong guesses

- That the peers needed only a larger window. It helps tiles, but an unpaced client fills the uplink's queue with
  tile requests of about 1.1 kB each, and ride updates wait behind them: on `clean`, 435 against 288.
- That quinn's settings would matter much. Its interactive p99 differs as much between seeds as between settings.
- That a busy machine adds only noise. With 60 runnable threads on 32 cores, quinn's interactive median rose from
  150 to between 233 and 314. The link now measures how late its packets leave, and the table says when that is over 5 ms.
