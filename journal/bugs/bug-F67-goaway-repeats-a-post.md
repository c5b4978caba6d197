# F67: A graceful GOAWAY made the client repeat a POST

The specs tester found it, against a small server of its own and not against the edge. On a runtime with several threads, 31 POSTs
ran twice in 14,130 GOAWAYs.

**Cause.** Any GOAWAY error from hyper was taken as proof that the request was above the last stream taken. hyper also gives that
error from a `poll_ready` after it has queued the request.

**Fix.** The client drives h2 itself, and only the error of a stream's own response counts as proof. It also takes its windows and
limits from the `Config` of HTTP/3, and shares the server's code for sending and gathering bodies. The tests in `wires` run over
both protocols.

**Cost.** Two small tasks for each request over HTTP/2. Its speed was not measured.

**Test.** `http2::a_graceful_goaway_never_makes_a_post_run_twice_or_pass_for_unprocessed`, which is a race. Its first form, with a
low limit on streams, passed on the old code. With 12,000 callers and no limit, two POSTs ran twice.
