# A read-only backup of hard links stopped the outbox

The outside test of the client's fixes found it. Each `send` and `remove` failed with "Permission denied".

**Cause.** The fix of F3124 opens a linked entry to empty it. Links share their mode, so the entry was read-only too.

**Fix.** The outbox makes the file writable, opens it, and puts its mode back. Leaving it unemptied would let a restored backup pay again.

**Cost.** A read-only backup loses the entry, as a writable one does. One that was given to another owner still stops the outbox.

**Test.** The case `read_only_linked_backup_stops_the_outbox.py`, since a unit test that runs as root obeys no mode.
