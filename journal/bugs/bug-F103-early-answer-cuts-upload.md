# F103: An early answer cut an HTTP/1.1 client's upload

The record tester found it. An HTTP/2 backend answered with a length and read on. It got 64 KiB and a reset, and the client a
whole 200.

**Cause.** hyper drops a body once it has written its length. The relay held back only the end, which HTTP/1.1 does not have,
and dropping it reset the stream.

**Fix.** The rest of an upload runs as a task from the moment that its response begins. For an HTTP/1.1 client the last byte
waits for the end of both directions, and the head does if there is no byte. On the old code the new table also showed a whole
200 for an upload that stalled, with either kind of backend.

**Cost.** A task for each upload that outlasts its response's head. An early answer ends later for HTTP/1.1 clients. Not
measured.

**Test.** `crossings::a_backend_gets_all_of_a_body_or_the_client_gets_no_success`.
