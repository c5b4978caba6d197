# F488: Closing an event stream could lose the upload that it answered

A second reader found it, and no release has it. The edge said `larkwire-upload: over`, and yet reset the backend 50 ms after the head, when the phone dropped it. That is [F419](bug-F419-closed-200-lost-a-held-body.md) again.

**Cause.** The type of a response made a write a stream. But a type does not say that the backend has read the body.

**Fix.** At an edge only the request or its route declares a stream. Every other write's backend has `body_timeout`.

**Rejected.** Answering such a response with `larkwire-stream` would keep the quick cancel. But an app that declared nothing would still drop its 202, and a phone of 0.3.0 does not know the field.

**Cost.** An event stream that answers an undeclared POST runs for `body_timeout` after its close.

**Test.** `dropped_answers::a_responses_type_takes_none_of_that_time_away`, and the test after it. Both failed without the fix.
