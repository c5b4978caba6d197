# F224: A quiet event stream was cut after 75 s

The clients tester found it. The manual gives event streams an hour, but a request without `accept: text/event-stream` got 75 s.

**Cause.** The default limits were chosen from the request alone.

**Fix.** Where the app has chosen no limits, a response that is an event stream or gRPC gets the long limit for its body, on every
protocol.

**Cost.** None.

**Test.** `rests::an_event_stream_may_pause_for_long_though_the_request_did_not_ask_for_one`, over HTTP/3. For TCP,
`wires::over_tcp_an_event_stream_may_pause_for_long_though_the_request_did_not_ask_for_one` takes 80 s, and fails at 75 s without the fix.
