# F461: A long body in another type was not taken to be in memory

The fourth client tester found it. 6 MB in a `Full`, as tower passes it, was answered early. `finish_uploads()` said Ok, and the server got 147,456
bytes.

**Cause.** A foreign body was read into memory only up to 256 KiB. Any longer one counted as a stream, whose end is up to the app.

**Fix.** A longer body of known length is polled once. If that gives all of it, it is in memory. Downcasting would have missed boxed bodies, and
waiting for every body with a length could make `close()` wait for the app itself.

**Cost.** Such a source is first polled before there is a connection.

**Test.** `uploads::closing_waits_for_an_upload_from_memory_of_any_type`.
