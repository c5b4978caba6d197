# F132: A drain closed new HTTP/2 connections with no GOAWAY

The record and specs testers found it. A POST on a connection whose handshake crossed SIGTERM ended as unknown, though it never ran.

**Cause.** The drain dropped a connection whose preface had not been read. Clients send requests with it.

**Fix.** The connection waits for the preface, and then drains like any other.

**Cost.** A client that never sends one holds a drain to its end.

**Test.** `drains::an_http2_connection_that_has_yet_to_speak_is_served`.
