# Messages of a long stream

## The problem

Each small message of a stream should be repaired and scheduled like a small request. We expected a stream to fall behind once it had carried a lot.
For small messages that guess was wrong: a stream of unknown length is ranked by what it holds. Two other cases did fall behind:

- Streams that were opened together were taken for a burst of tiles, and stayed so for good.
- Messages over 8 KiB lost their parity and went behind tiles, once the stream had sent 128 KiB.

## The rule

A stream *rests* when all of it is acknowledged and its writer has no more. After three rests it is a series, and each message is ranked as a lone request of its size.
A stated urgency still holds, and the credit that a stream must leave to others is as before.

Rejected, without building: telling a stream by its headers, since a unary gRPC call for a tile has the same ones. One rest is too few, as a tile whose backend sends its head
early has one. A stream that never rests is not helped: one of a burst that sends more often than once a round trip needs a `priority`.

## Figures

The p99 of an echo in ms, as a request and as a message, while the rush-hour workload runs on the same connection. Each run is 30 phones for 30 s in virtual time, with the
real client and server. The usual case is 200 bytes every 250 ms on `city`, after 300 kB each way.

| Case | Before: request, message | After: request, message |
| --- | --- | --- |
| Usual (100 phones before, 40 after) | 169, 166 | 165, 170 |
| After 3 MB | 165, 166 | 166, 174 |
| Every second | 162, 175 | 171, 181 |
| Every 100 ms | 164, 171 | 163, 179 |
| Every 20 ms | 288, 279 | 288, 279 |
| 1,000 bytes | 189, 257 | 194, 180 |
| 4,000 bytes | 330, 324 | 325, 323 |
| **12,000 bytes every second** | 532, 649 (p50 220, 322) | 554, 474 (p50 219, 215) |
| **12 streams opened together** | 164, 330 | 165, 205 |
| `fading` | 232, 236 | 241, 240 |
| `rural` | 476, 539 | 487, 538 |

Three more runs of the usual case, with 100 phones, gave 166, 165; 167, 168; and 166, 164.

Each half of the rule acts on one bold row alone. The other rows differ by chance: a little under 1% of messages need a second round trip, so the p99 lies near a cliff,
as the row of 1,000 bytes shows. That is why the test in CI counts those messages, and does not compare p99s. The 12 streams carry ten messages each, and the first comes before the third rest.
On `rural` a late message holds up the next, which a stream's order requires.

    cargo nextest run -p larkwire-lab --test client_at_defaults --run-ignored only --no-capture long_streams
