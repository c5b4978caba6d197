# F55: a takeover's 503 became the result of a charged payment

The payments tester found it. The backend was still starting.

**Cause.** Every answer but 409 and `refused_statuses` settled a takeover.

**Fix.** Only a 2xx or a 402 settles it, and only with no gRPC error in its headers or trailers. Any other answer goes to the
client as `unknown`, and the key stays in doubt.

**Cost.** A takeover that is declined with another status, such as 422, waits for an operator.

**Test.** `takeovers::only_an_answer_about_the_payment_ends_its_doubt`.
