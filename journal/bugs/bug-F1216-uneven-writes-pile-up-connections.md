# F1216: writes at an uneven pace piled up idle connections

`late_readers::writes_in_turn_hold_few_of_a_backends_connections_at_once` showed it on a busy machine, before any release had it. Writes in turn held 5 or 6 connections.

**Cause.** A write takes an idle connection only if its backend has been seen to keep one twice as long. Otherwise it opens another, and none was closed while the oldest was under a second old. So each pause that was longer than those before added one.

**Fix.** The oldest still stays, to show how long the backend keeps it. The next is closed in its place.

**Test.** `late_readers::writes_with_growing_pauses_hold_few_connections_too`. On a busy machine the older test failed 52 of about 300 runs before the fix, and none of 297 after it.

**Cost.** A burst that follows finds fewer idle connections.
