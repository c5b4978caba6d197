# F136: A slow but steady transfer was cut at 60 s

The reports tester found it, with a backend that read 25 kB/s and an HTTP/1.1 client that read 12 kB/s.

**Cause.** Progress was counted when the kernel took bytes, and it took megabytes at a time.

**Fix.** Sockets to clients and to backends keep at most 32 KiB unsent, on Linux. A download over HTTP/1.1 has stalled when its socket takes nothing.
An HTTP/2 stream whose frames wait behind others has not stalled while those move.

**Cost.** More writes and wake-ups for a fast download, which was not measured.

**Test.** `pauses::a_slow_download_is_no_stall`, and `late_readers::an_upload_that_an_http1_backend_reads_slowly_outlasts_the_head_timeout`.
