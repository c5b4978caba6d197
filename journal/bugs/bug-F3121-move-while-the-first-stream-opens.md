# F3121: a subscription lost events if the client moved while its first stream opened

The outside test of the client library found it. Every launch that moved to a nearer edge of a slow backend lost some: the app got
1 to 5, and then 8.

**Cause.** The next stream was asked for with no ID, so it began at whatever was latest when it arrived. It was taken although the
old stream had brought a place meanwhile.

**Fix.** Once the old stream brings the first ID, that request is dropped and the stream is asked for again from there. A bare ID
that only repeats the place asked for no longer moves the place back.

**Cost.** One more request in such a move.

**Test.** `a_stream_that_was_asked_for_with_no_place_is_asked_for_again_once_there_is_one`, and the simulation without `OnePlace`.
