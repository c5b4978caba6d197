# One client's unread response made others' HTTP/1.0 reads fail

The outside test of the fixes of writes found it. [Holding a success](../whole-successes.md) caused it.

**Cause.** Held successes could fill the half of the spool that responses may use. A held success can go on without room, but an HTTP/1.0
client's response cannot.

**Fix.** A success is held only while less than a quarter of the spool is in use.

**Cost.** A long success goes on with no claim sooner. Slow HTTP/1.0 readers can still take each other's room.

**Test.** `a_held_success_that_nobody_reads_leaves_room_for_an_http_1_0_clients_response`.
