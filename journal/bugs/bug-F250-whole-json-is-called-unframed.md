# F250: whole JSON was a doubt if it was compressed or long

The edge's fix tester found it. The fix of [F57](bug-F57-cut-response-is-stored-as-whole.md) caused it, and no release has it. PHP's own
server ends a response by closing, and with `ob_gzhandler` every payment got 502. So did 70 kB of plain JSON, as a broken stream.

**Cause.** The check for a whole document read the coded bytes, and only those that are kept for a replay.

**Fix.** Such a response is kept apart up to 4 MiB, and decoded before the check, on the threads for long computations. The end
of a gzip stream is not enough, since a handler that fails halfway may still close that.

**Cost.** The copy, which is charged to the connection, and a wait for such a thread. Neither was measured. Longer JSON with
no framing is still a doubt.

**Test.** `payment_streams::json_shows_its_own_end_even_if_it_is_compressed_or_too_long_to_store`.
