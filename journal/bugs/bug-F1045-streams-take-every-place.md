# F1045: event streams and WebSockets took all of `max_open`

The outside test of backends found it.

**Cause.** Only a request whose body was still coming counted as a stream.

**Fix.** `Head::is_open_ended` decides once for each call. Streams wait in a queue of their own.

**Test.** `standing::event_streams_leave_a_place_for_a_payment`.

**Cost.** Event streams, WebSockets and gRPC calls get only the documented share.
