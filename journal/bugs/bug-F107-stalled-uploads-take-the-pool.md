# F107: One connection that sent no bodies had everyone refused

The stress tester found it. 1,024 gRPC calls with no body filled `max_waiting`, and an idle backend's other clients got 503.

**Cause.** A request counted as waiting while the edge waited for its client. Its type also skipped the reading of a small body.

**Fix.** A declared small body is read first whatever its type. A streamed one counts as waiting only while the backend is the
one waited for. Streamed uploads keep out of the last quarter of `max_open`, and an address gets no more places than it leaves.

**Cost.** Behind a balancer that hides addresses, streamed uploads get three eighths of `max_open`.

**Test.** `strangers::uploads_that_never_come_take_no_place_from_other_requests`.
