# Seeing a phone's wait

## The problem

When a slower link took phones' tiles from 2.6 s to 11.8 s, the edge's only histogram went from 8 ms to 9. It ended at the response's head, and nearly all of a phone's wait comes after that.

## The histograms

A response counts as delivered when QUIC has the acknowledgement of its last byte. That happens for every response, so it had to cost next to nothing.

| Option | Cost for each response |
| --- | --- |
| A task that waits for the acknowledgement | The request's memory for one more round trip, and a wake-up |
| A boxed closure, in a map of the connection's, called from an event | An allocation, two look-ups and two queues. It was written first, and was not timed |
| **A pointer to the worker's own series, kept in the stream** | One count of references, and two buckets |

The `prometheus` crate's local histograms need a lock, as a scrape must flush them. Only one worker writes to a series, so plain loads and stores do, and a scrape adds them up. The time counts from the clock reading of the worker's round, which also replaced one that each request had made.

A histogram of deliveries alone gets better when phones give up, so those are counted beside it. Event streams are left out, since their length is no wait. gRPC is left in: most of its calls are unary, and the edge cannot tell which.

**A wrong guess:** that a client which has its response also acknowledges it. `larkwire request` closed first, and each of its responses counted as lost. A client's close now carries an acknowledgement. Other clients that close at once still count as undelivered.

## The operator's header

| Option | Why not, or why |
| --- | --- |
| The operator lists the values | Each release of the app would need a reload of every edge. |
| The first 12 values | Junk, or a year's releases, would take every place for good. |
| **The 12 that are commonest now** | A small counter of frequent items sees one request in 31. A value takes a place only with twice its holder's count, so equals do not trade places. |

## The access log and spans

Both are written from one record, which lasts until the acknowledgement. The first version cut a path at 2,048 bytes, since that record is outside its request's memory. That changed 0.5.0's log, so a long path is now charged to its connection.

The first version also gave backends an `x-request-id` whenever the log was on. `larkwire fleet` then counted every answer as wrong, because its backend checks that it got exactly the headers that were sent. A log must not change the traffic, so that is now `send_request_id`.

OpenTelemetry's tracer would have built each span on the worker, and its batch processor needs a thread. A worker now only queues the record. A task beside the admin address makes the spans, and gives them to the crates' exporter. The exporter's retries are off, since without its own runtime feature they sleep the thread.

The OpenTelemetry Collector is in neither Debian nor conda-forge, and conda-forge's Jaeger is from before OTLP. So the test uses Rotel, from its makers' package.

## What it costs

`bench/reports.py` ran 5,000 small requests a second through one worker, on a busy machine. Each edge ran beside another at the same time, and the two swapped cores. A request took 58 to 77 µs there, and two runs of the same edge differed by 0.7 µs.

| | µs more for a request, in each run |
| --- | --- |
| The default, beside the build before this round's gateway, cache and histograms | 1.2, 0.0, 1.0, 1.8 |
| `metrics_header`, with 40 values of uneven frequency | 0.6, 0.0, -0.2, 0.3, 0.6 |
| Spans for 1% of requests | 0.5, 1.1, 0.0 |
| Spans for every request | 19.6, 18.6, 19.9 |
| The access log, as JSON | 14.5, 13.3, 12.9 |

The last three rows are of a build from before `send_request_id`, with the added headers removed by the route. The log and full tracing are costly, and neither has been profiled or compared with 0.5.0's log.

The first row has all of the round's changes in it. In a profile of 25,000 samples, the three functions that follow a response took 0.32% of the edge's CPU, which is 0.2 µs. Half of that is finding the stream once more, in `Quic::follow`. The series itself took 0.08%.
