# F72: Over TCP, a moving upload from memory met the head's time limit

The client tester and the bindings tester found it. 9 MB at 800 kbit/s ended as unknown after 75 s.

**Cause.** Only a streamed body counted as progress, and a body in memory was one frame.

**Fix.** Every upload is handed over in pieces of 4 KiB, behind a send buffer of 16 KiB, and each piece that is taken starts the
limit again.

**Cost.** More and smaller DATA frames. Not measured.

**Test.** `wires::an_upload_from_memory_that_moves_outlasts_the_limit_on_the_head`.
