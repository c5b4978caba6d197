# F66: A conditional PUT that was applied came back as 412

The client tester found it. The edge died after the backend had applied the PUT, and the client's second attempt failed its own
condition. The command exited with 0.

**Cause.** The PUT was repeated ([F64](bug-F64-late-put-undoes-a-later-one.md)), and any response of a backend was passed on as
the outcome.

**Fix.** An unmarked PUT is not repeated. For a marked one, a status of 400 or more ends as unknown once another attempt may have
run, whichever of the attempts brings it.

**Cost.** A marked write that failed over and was truly refused is also unknown. `error.status()` has the status.

**Test.** `writes::a_refusal_that_the_first_attempt_may_have_caused_is_not_the_answer`.
