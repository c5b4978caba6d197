# F1075: After a rest of 7 s, a write went into a dead connection

The outside test of the phone found it. An app had posted each second, and its edge restarted in the rest.

**Cause.** A rest was eight times the longest recent gap between writes, so that writes at random moments are seldom held.

**Fix.** It is one and a half times that gap, plus eight times the gap's greatest recent change. A steady app thus gets the shortest rest, and an
erratic one still up to 10 s.

**Test.** `restarts::a_short_break_in_a_steady_pace_of_writes_is_a_rest`.

**Cost.** A round trip for such a write.
