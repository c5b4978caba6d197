# F1073: An upload that moved steadily timed out

The outside test of the phone found it. At 64 kbit/s it ended as unknown while it filled the link.

**Cause.** The limit on the answer started again when QUIC took bytes into its buffer, which on a slow link holds many seconds.

**Fix.** For a body over 16 KiB it starts again at the stream's last acknowledgement. QUIC keeps that time after the last byte, so the server gets the
whole limit to answer.

**Test.** `changing_links::an_upload_that_moves_steadily_outlasts_the_limit_on_its_answer`.

**Cost.** None.
