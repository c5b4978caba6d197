# F1196: A doubt that was settled with an error and no body looked paid

It was on the list of known bugs, with a test. Retries got 410 `completed`, as after a success.

**Cause.** Every result with no response had that one answer, whatever its status.

**Fix.** An operator's status from 400 up is replayed with an empty body. The rule is in the reading, so it also holds for results that are stored already. An edge of 0.4.0 still answers 410. A backend's error that was too large to store, whose body was not empty, was [F1587](bug-F1587-large-error-looks-paid.md).

**Test.** `takeovers::a_retry_can_tell_a_decline_from_a_success_when_a_doubt_is_settled_with_no_body`.

**Cost.** None.
