# One memory account

**Problem.** A connection reserved its worst case, 770 KiB of a 1 MiB cap, and its requests shared the rest. That left room for
about 70 of them. Four mechanisms grew to ration it (an allowance, a reserve, a backlog of packed heads and a loan from unopened streams),
and a phone was still slower than behind nginx whenever it had event streams, long polls or uploads open. The reservations also filled
the budget with nothing in it: 2,000 phones that vanished kept every new one out of 768 MiB for five minutes, at 118 MB resident.
[proxy-cost.md](proxy-cost.md#one-connection-1-mib) has how that design came about. 00a40c0 is its last commit.

## Options

| Option | Verdict |
| --- | --- |
| Keep the reservations and raise the cap | Not built. At 16 MiB each, 7,500 phones would reserve 117 GiB. |
| Charge what is used, plus credit that is granted and unused | Not built. It never has to close a connection, but the first window and 512 streams are about 500 KiB of credit, so vanished phones would fill the budget as before. |
| Equal shares: the budget over the number of connections | Not built. Nine phones in ten are idle, so a busy one would get a tenth of what is there. |
| Charge what is used. A share is a fraction of what is free. Close the largest if credit is used after all | Chosen. |

The share is the dynamic threshold of a switch's shared buffer. It needs no count of who is busy and no search: one load and a division,
whenever a connection is visited or a response is written.

**A share has fixed parts.** With one limit for everything, responses that wait for a slow link fill it, and the next request is rejected
as if the edge were overloaded. With parts, buffers never take from requests, nor bulk requests from interactive ones.

**Granted credit can all be used at once.** Then the account passes 90% and the worker closes connections, silent ones first and then the
largest, until a sixteenth is free again. The last tenth covers what one connection can add before that is noticed, since its window is at most an eighth of a quarter
of 80%. Dropping the packets instead was considered, but they also carry the acknowledgements that free memory.

## What went wrong on the way

- **Equal quarters were too little for bulk requests.** 490 stalled responses from an HTTP/2 backend each hold 48 KiB that was read ahead, which passed a quarter
  of 64 MiB, and the rest were rejected. Bulk requests now have half, of 128 MiB.
- **Looking only at visits was too late.** Many responses are written between two visits to their connections, each against a limit from before
  the others. The account is now settled at each write too.
- **Peers that held just under the level for closing kept everyone out.** All requests stopped at 7/8 and closing began at 15/16. Interactive requests
  now have room above the level for closing.
- **Thirty uploads still timed out with memory to spare.** Blocked writers were woken shortest first, so they ran one after another and the last ten
  never began. They now take turns.
- **A phone that has gone is pinged, and a ping counted as contact.** Silence is now measured from the first packet that went unanswered. With a request open
  only that counts, since a live event stream can be quiet for longer.

## Uploads in a small share

A streamed upload was charged 32 KiB, for a piece of 16 and its copy. With the least `connection_memory`, 2 MiB, that served 27 of 170 uploads of 20 kB, where 0.1.0 served over 60 in 1 MiB.
Charging only the declared length would have served about 40. Short pieces for everyone would cost a fast upload several times the writes. So a piece is a 1,024th of the share, from 2 to 16 KiB,
and the charge is the piece and the larger of a copy and 8 KiB. The test's old limit holds again. The HTTP/1.1 writer stops gathering at 6 KiB, and h2's send buffer went from 32 KiB, which the
charge had never covered, to 8. What that costs a fast upload to an HTTP/2 backend was not measured.
