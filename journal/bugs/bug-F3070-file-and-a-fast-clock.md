# F3070: `files` answered 304 to a client whose clock is ahead

The outside test of the design's leads found it, with a client that dates its own copy.

**Cause.** The response's `date` stood for the file's.

**Fix.** A file has no date, so `if-modified-since` is ignored, as RFC 9110 says for that case. The time on disk would not do:
some builds never move it, and a file is served only from the reload after it was written.

**Cost.** A client with no ETag gets the whole file each time.

**Test.** `crates/edge/tests/it/steps.rs`: `a_file_is_judged_by_its_own_tag_and_by_no_clients_clock`.
