# F1146: The rest of a pipe was sent as the whole

The second outside test of the bindings showed it. A Python upload timed out on a stalled link, and its retry lacked 512 KiB.

**Cause.** A file was barred only if the cancel came during a read.

**Fix.** A file that cannot be rewound is marked before its first read, so it serves one upload.

**Cost.** A named pipe must be opened anew for each upload.

**Test.** `test_sources.py`: `test_a_pipe_serves_one_upload_however_that_ends`.
