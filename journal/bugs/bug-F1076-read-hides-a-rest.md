# F1076: A read just before a write hid the rest

The outside test of the phone found it. The write ended as unknown at an edge that had restarted, and never ran.

**Cause.** Any request ended a rest, before the edge had answered.

**Fix.** A rest ends when the edge answers a packet that left after it.

**Test.** `restarts::a_read_just_before_the_write_does_not_hide_the_rest`.

**Cost.** Up to a round trip for such a write.
