# F108: A small body that came late went in chunks, and Django read none of it

Closed by [whole writes](../whole-writes.md). What follows is from before that.

The reports tester found it. Ten bytes with no length came 300 ms after their head. Django answered 200 to an empty body.

**Cause.** The edge waited 100 ms for a body to turn out small.

**Fix.** For a pool with HTTP/1.1 backends it waits for as long as the body moves. Forms, JSON and XML are read up to 1 MiB,
charged to their connection. A longer wait was rejected, as it only moves the hole.

Other long bodies with no length, and those with trailers, still go in chunks, which RFC 9112 requires a server to read.
Refusing them would stop streamed uploads to every other backend.

**Cost.** Short messages of a type other than gRPC or an event stream reach an HTTP/1.1 backend only once there are 4 KiB of
them, or the body ends.

**Test.** `crossings::a_backend_gets_all_of_a_body_or_the_client_gets_no_success` and
`late_readers::a_document_of_unknown_length_reaches_an_http1_backend_with_one`.

## What is left, and why

We tried reading every body of unknown length whole. Eight tests of the edge then failed, among them
`streaming::an_upload_streams_before_it_ends_and_its_trailers_are_cleaned`. The manual promises that bodies stream both ways and
are never kept on disk, and a length cannot be known before a stream ends.

Nor can the edge turn the loss into an error. Take a backend that answers 200 and reads the chunks afterwards, which the manual
promises a success, and Django behind a server that discards them to keep the connection. Both send the same bytes at the same
times, and take all of the edge's. Refusing both would break that promise. A wait for a pause in the upload was rejected, since it
would make the loss depend on the link. So a long body with no length stays a known issue for servers that break RFC 9112 section
7.1.

## A second fix, which was undone

That argument shows only that no default serves both kinds of backend, so we tried the other default (24f37e3). Any body with no length was read whole
up to 16 MiB, and a success that came before the last chunk of a longer one became 502. A route's setting let bodies stream again.

Its tester found four faults within ten minutes, three of them new and in plain use:

- Django under uvicorn, Daphne and Hypercorn still answered 200 to 20 MiB that it had not saved, since those servers read the chunks first.
- An idle edge refused 3 of 8 uploads of 10 MiB on one connection with 411. With 64 MiB a worker it refused every one from 6 MiB.
- 120 slow uploads filled a worker so far that it refused other clients' connections.
- With a backend that read 1 MB a second, an upload stood still for 16 s, past OkHttp's time limits.

So it harmed every backend that reads chunks, and still lost data. Refusing all long bodies would end uploads of unknown length that 0.2.0's manual
promises.

## A third fix, which was not landed

We kept every body of over 4 KiB with no length, but for gRPC and event streams, in an unlinked file, as nginx does. It was written and read off the worker's
thread, in pieces of 16 KiB. A body could have 256 MiB and all of them 1 GiB. Past that, or if the disk failed, it went on in chunks, so nothing was refused.
An HTTP/1.1 client then tried debug builds with a budget of 64 MiB. 0.2.0 gave the same results as the edge without the file.

| Upload with no length | Without the file | With it |
| --- | --- | --- |
| 8 KiB to Django under gunicorn | 200, and lost | Whole |
| A form of 20 MiB to Django under gunicorn or uvicorn | 200, and lost | Whole |
| The same of 300 MiB | 200, and lost | 200, and lost |
| Eight of 10 MiB at once, each on its own connection | Whole | Whole |
| One beside 120 that have stalled | Whole | Whole |
| 16 MiB to a backend that reads 1 MB a second, from a client that waits 10 s, as OkHttp does | Whole | The client times out |
| An open upload that the backend echoes, or refuses with 401 | Answered at once | No answer while it is open |
| A live upload of 80 KiB a second, whose client leaves after 3 s | Arrives as it is sent | The backend gets none of it |

So the file mends the second and third faults, and the first up to its bound. The fourth stays, and no store can mend it or the last two rows: a
length is known only at the end, and those programs need the backend to start before it. Seven of the edge's tests failed, such as
`early_responses::an_upload_that_moves_keeps_its_silent_response_alive`. 0.2.0's manual promises that bodies stream and are never kept on disk, so this would
break sound programs with any backend that reads chunks, to mend those with a backend that does not.

Keeping only forms, JSON and XML in the file would spare most live uploads. We did not build that. It keeps the timeout, and still loses every other type.
