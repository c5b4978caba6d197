# F3152: Cancelling Kotlin's `outbox.send` as it started left the outbox `Busy`

The outside test of the bindings showed it, in 12 of 1,000 early cancellations.

**Cause.** UniFFI frees a call's result only when it is read. A coroutine that was cancelled once the result was ready read nothing, so the sender and its lock were never dropped. Every suspending call leaked its result in this way.

**Fix.** `generate.sh` changes the one function that awaits a call, so that a cancelled coroutine reads and destroys any result. Python already did so. Making only `sender` synchronous would have left the other leaks.

**Cost.** One more edit of generated code. The script fails if that code changes.

**Test.** `OutboxTest.kt`: "a send that is cancelled at any step leaves no lock behind".
