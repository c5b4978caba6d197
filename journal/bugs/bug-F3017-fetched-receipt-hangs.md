# F3017: A fetched receipt hung when the spool had no room

The outside test of payments found it. The retry got nothing for `stream_timeout`, and its task kept an old edge from exiting.

**Cause.** The answer was read whole into a reply that nobody read until its end, and that reply waited for its reader.

**Fix.** A framed response flows to its client as a forward's does. One of gRPC is still held, and with no room the retry gets `running`.

**Test.** `settling::a_fetched_response_needs_no_room_in_the_spool`.

**Cost.** None.
