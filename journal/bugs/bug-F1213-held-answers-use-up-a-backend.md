# F1213: abandoned quiet answers to POSTs used up an HTTP/2 backend

The outside test of pools found it, before any release had it. After 505 clients had each read one event and left, nginx was full and every payment got 503.

**Cause.** An attempt at [F935](bug-F935-late-reader-loses-an-upload.md) held such streams with no time limit.

**Fix.** That attempt is undone. The stream is cancelled after `body_timeout`.

**Test.** `late_readers::a_quiet_answer_to_a_write_is_cancelled_over_http2_once_its_client_has_left`.

**Cost.** F935 is open over HTTP/2 for silent backends too.
