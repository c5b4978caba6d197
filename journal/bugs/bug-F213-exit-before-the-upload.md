# F213: `larkwire request` exited with 0 before its upload had gone

The second client tester found it, against Node and aioquic with no edge. The server answered 202 at once and went on reading, and
got under 100 kB of 3 MB.

**Cause.** `Client::close` closed at once, and nothing let a program wait for an upload whose response had ended.

**Fix.** The client follows each upload from memory that a server has answered with a success before it had it whole: over HTTP/3
until QUIC has it acknowledged, over HTTP/2 until a ping behind it is answered, and over HTTP/1.1 until it is written. `close`
waits for those, and `finish_uploads` says whether one was cut, which the command turns into exit 4. Holding back the end of every
response until its request is acknowledged was dropped, as a lost acknowledgement would delay small requests. `close` now also
closes TCP.

**Cost.** A ping after each upload of over 1 KiB to an HTTP/2 server that is not known as an edge. Streamed uploads are not
followed. See also F243 and F244.

**Test.** `wires::closing_waits_for_an_upload_that_was_answered_early` and
`wires::an_early_answered_upload_is_reported_if_it_is_cut_and_not_if_it_is_declined`.
