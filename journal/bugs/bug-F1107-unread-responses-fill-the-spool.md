# F1107: unread responses to payments filled the spool

The journal suspected it, and the outside test of operations showed it. After twelve of them, other clients' uploads got 503.

**Cause.** Each connection may take half of what is left. An upload gives way to newcomers, but a response cannot without being lost.

**Fix.** Responses use the spool only while it is under half full. Past that they are read at their clients' pace, as they were with a full spool.

**Test.** `whole_bodies::payments_whose_responses_are_not_read_leave_room_for_uploads`.

**Cost.** With a spool over half full, a slow client holds its payment's backend for longer.
