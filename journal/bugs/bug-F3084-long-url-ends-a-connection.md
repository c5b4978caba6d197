# A URL of 450 kB ended a whole HTTP/2 connection

The outside test of the gateway found it. The request got no 431, and Chromium ran another open POST twice.

**Cause.** A block had to be kept whole to be decoded, so one of over four times the limit was an error of the connection.

**Fix.** `hpack::Skimmer` follows such a block frame by frame, only for what it does to the table. The request gets its 431.

**Cost.** Up to 16 MiB of one block are read and dropped.

**Test.** `a_bad_field_fails_only_its_own_http2_stream`, `a_block_that_is_skimmed_leaves_the_table_as_one_that_is_decoded`.
