# Credit that unread responses cannot hold

**Built, taken out (684d593), and [built again](#the-second-try).**

**Problem.** A client gave each stream 2 MiB, and all of them together 32 MiB. Credit cannot be taken back, so sixteen large responses that the app
left unread stopped every other. Five fixes had taught the sender to keep 32 KiB for what it guessed to be awaited
([stalled-transfers](stalled-transfers.md)), and each left a size past which a response hung ([F472](bugs/bug-F472-unread-downloads-stop-a-large-receipt.md)).
Only the receiver knows what is being read.

**Rule.** Each stream has 128 KiB whatever the others hold. One that is being read borrows more from 32 MiB that all share. The connection's limit
covers both, so it never binds. That needs nothing of the server.

| Option | Verdict |
| --- | --- |
| The client names the streams that it reads, and the edge spends scarce credit only on those | No cost when nothing is stuck, but one more negotiated rule on top of the sender's five, and no help with other servers. Rejected on paper |
| A new connection once the window is full | Responses that are open already would still starve. Rejected on paper |
| A small first window, and a grant sent with each request | About 7 bytes on a request of 50. Rejected on paper |
| 128 KiB, growing once half is read | Built. It slowed lone downloads |
| The same, growing at the first read if `content-length` passes the credit | Built. Ten tests failed, most since they take a stream's window to be 2 MiB |
| The same, and the whole window at once for a stream that is one of four or fewer | Built, and not timed. Two tests failed |

`larkwire sim`, one seed. The lone downloads are 60, on 20 phones. In ms, p50 / p99.

| | Before | Growing at half | At the first read |
| --- | --- | --- | --- |
| Whole trips on `city`, 300 phones: small requests | 136 / 1,064 | 136 / 1,025 | 136 / 1,035 |
| The same: tiles | 760 / 2,900 | 760 / 2,882 | 760 / 2,882 |
| 200 kB alone on `city` | 498 / 775 | 543 / 1,011 | 502 / 669 |
| 1 MB alone on `city` | 1,332 / 1,714 | 1,441 / 2,128 | 1,284 / 1,882 |
| 1 MB at 100 Mbit/s and 40 ms | 190 / 359 | 262 / 374 | 255 / 365 |
| 10 MB on that link | 893 / 1,349 | 1,013 / 1,521 | 1,006 / 1,624 |

**Costs.** On a fast link a large download starts 65 to 115 ms later, which is more than the one round trip that we expected. We did not trace the rest. One of
unknown length pays the middle column. An app that leaves 1,024 large responses unread holds 161 MiB, where it held 32.

**Why it is out.** `a_stated_urgency_outranks_size` shows a real loss: an urgent download among many lesser ones stops at its first credit for a round trip, and
they pass it. `each_lost_packet_delays_only_its_own_streams_in_standard_mode` failed too, on 3 of 1,348 losses and by under a millisecond in the first. We changed neither test.

**Next.** The client knows a request's urgency, so it could widen an urgent stream as it opens. Over HTTP/2 each stream would still have 2 MiB.
That commit's `a_response_of_any_size_that_is_read_passes_any_number_that_are_not` passed with the first-read design, and fails with today's windows.

## The second try

It is that commit with one rule changed. A stream gets its whole window as it opens if it is interactive or the only request, and later if its urgency is raised.
Both tests now pass unchanged. The second had failed by [a race in the scheduler](urgency.md#one-lost-packet), and not by credit. We forgot the raised urgency at first, and
`a_priority_update_reorders_responses_that_are_already_written` found that.

The grant is about 7 bytes on each interactive request, and is never copied. Downloads were not timed again: a bulk one among others should pay the table's last column.
HTTP/2 keeps its windows of 2 and 32 MiB, and the fault with them.
