# F1068: Changing response headers took the edge to twice its memory budget

The outside test of the transport found it. With 20 changing fields of 240 bytes, 880 phones added 126 MiB under a budget of 64.

**Cause.** Each connection was charged a fixed 48 KiB for its state. The samples that the encoder learns from took such a connection to 121 kB.

**Fix.** The encoder sums its table, names, samples, history and shapes after each block. What it and the decoder hold beyond 24 KiB is charged like
buffered data. That alone left 74 MiB, so a connection's samples are also held to 48 KiB. The name with the most gives its own up first.

**Test.** `header_memory`, which holds the charge against a counting allocator.

**Cost.** Two passes over a connection's field names for each block. An edge with such headers has room for fewer phones, and closes some if they grow
after it has filled.

## The last few percent

The case still grew by 67 MiB. Three things were left out:

- A connection that was closed for its memory kept its encoder until it had drained, while the budget took that memory for free. It now drops it at once.
- What such a connection gave back counted both as free and as about to be.
- The allocator's rounding and holes. With only the first two mended the case grew by 72 MiB, so this was the main cause. Tables beyond the usual are now charged at 7/4 of their size, and it grows by 58.

**Tests.** `header_memory::a_closed_connection_keeps_nothing_that_its_encoder_learned` and `memory::tests::what_an_evicted_connection_gives_back_counts_once`.
