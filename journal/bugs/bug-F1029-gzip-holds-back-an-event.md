# F1029: with gzip, the end of a long event waited for the next

The outside test of the bindings found it. Of every second event of 48 kB, 15 kB stayed in the client.

**Cause.** flate2's reading decoder asks for input before it gives out what its window holds.

**Fix.** Its writing decoder is used, and flushed after each write.

**Test.** `gzip::tests::what_has_arrived_is_given_out_in_small_pieces_with_no_wait_for_more`.

**Cost.** A piece can have about 64 KiB, and not 32.
