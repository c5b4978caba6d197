# F730: A cancelled duplex body ended as a whole one

It was found by reading Square's Wire. When the producer of a stream's messages fails, Wire cancels the OkHttp call and then closes the sink.
The backend got a clean end after half of the messages, in the test's first round. No release has duplex bodies.

**Cause.** OkHttp tells an interceptor nothing of a cancel, so a thread looks every 50 ms. The close came first, and finished the body.
The earlier test waited for the backend to see the cancel before it closed the sink.

**Fix.** Finishing a body looks for a cancel itself, and so does each read, write and wait.

**Cost.** None known.

**Test.** `StreamsTest.kt`: "a duplex body that is closed just after its call was cancelled, as Wire does, never ends as a whole one".
