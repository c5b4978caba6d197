# F226: Answered writes' connections filled the backend

The edge's fix tester found it, with default settings. After 100 payments in 30 s, waitress and WEBrick had no connection left, and all
service stopped for 27 s. The first fix of [F173](bug-F173-early-answered-post-is-closed.md) had caused it, and no release has it.

**Cause.** Every successful write's connection was left idle for 30 s, in case the backend had yet to read its body.

**Fix.** A probe follows on that connection after a second, and its answer closes it. Only 32 are kept that show no sign of an unread body.
A shorter wait with no probe was considered, but would lose the body of a handler that reads later than that.

**Cost.** See F173.

**Test.** `late_readers::answered_writes_do_not_use_up_a_backends_connections`.
