# F1072: A tunnel of 60 to 75 s cut a download

The outside test of the phone found it. The body failed as cancelled, though an edge keeps a silent phone's requests for 80 s.

**Cause.** A response's stall clock ran on while the whole connection was silent.

**Fix.** The connection's latest silence of 2 s or more does not count. The silence limit bounds that, and earlier ones do count, so a client gains 80
s at most by falling silent. Over TCP the edge still counts it.

**Test.** `changing_links::a_tunnel_is_no_stall_of_a_download_but_a_reader_that_stops_is`.

**Cost.** A vanished phone holds its backend's response for 80 s, and not for `body_timeout`.
