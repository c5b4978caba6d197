# F862, F863: A stream that the app's own code had cut short looked whole

Four forms were found by reading, and then shown against an edge.

| The app | Got | Now |
| --- | --- | --- |
| Cancels Kotlin's `writeAll`, whose flow loops `while (isActive)` | A 200, with the first part at the backend | It looks for a cancellation before it finishes, as Swift's did |
| Cancels Python's `write_all`, whose generator catches `CancelledError` | The same | It compares the task's count of cancellations with that at its start, so a task that is cleaning up can still upload |
| Throws inside `sink.use { }` in a duplex body's `writeTo` | Its exception, but the backend got a clean end | The body ends once it is closed and `writeTo` has returned |
| Throws in a gRPC observer, when the status has already been read (F863) | The later messages, and `OK` | No later message, and `CANCELLED` with the exception as its cause |

**Cause.** Each took a quiet end for a whole one, without asking whether the app's code had been stopped.

**Cost.** `write_all` needs Python 3.11. A source that swallows any other failure and returns still cannot be told from a whole one.

**Tests.** `StreamsTest.kt`: "nor does one whose source stops because it was cancelled" and "a duplex body that closes its sink as it fails never ends as a whole one".
`test_live.py`: `test_a_source_that_ends_because_it_was_cancelled_is_never_taken_for_a_whole_body`.
`GrpcTest.kt`: "a stream whose listener fails on a message hears no later one, and does not end as OK". All failed before.
