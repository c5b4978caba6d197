# F71: Over TCP, three unread downloads froze every other response

The client tester found it. A small POST's body never came, and it ended as unknown.

**Cause.** hyper's default windows: 2 MiB a stream, and 5 MiB for the connection.

**Fix.** The client now drives h2 itself (see [F67](bug-F67-goaway-repeats-a-post.md)), with the windows of HTTP/3: 32 MiB in all.

**Cost.** Unread responses can hold 32 MiB, as over HTTP/3.

**Test.** `wires::unread_responses_hold_up_no_other`.
