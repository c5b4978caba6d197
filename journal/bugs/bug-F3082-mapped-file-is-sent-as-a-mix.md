# A file that was changed through a memory mapping was sent as a mix of two versions

The outside test of clients found it. The backend got both versions' bytes, and the app a 200.

**Cause.** A write to a mapped page that is already dirty moves none of the file's times, and the second reading was skipped
unless one had moved.

**Fix.** Each piece is read once before the middle of the upload and once after, so the body is the file as it was at that moment.
A second pass at the end would show the same, but would stall a long upload past `body_timeout`.

**Cost.** Each file is read twice.

**Test.** `a_change_that_moves_no_time_never_gives_a_mix_of_two_versions`.
