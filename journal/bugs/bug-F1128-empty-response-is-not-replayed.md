# F1128: `reconcile` dropped a response whose body was empty

A later outside test with a record of calls found it. A payment that had answered 204 stayed unknown to its app.

**Cause.** An empty `body` was taken for a missing one.

**Fix.** An empty JSON string is a body, and a 204 or 205 needs none. A table's blank cell may be a null, and still stores no response.

**Test.** `doubts::a_response_that_is_known_to_be_empty_is_replayed`.

**Cost.** None.
