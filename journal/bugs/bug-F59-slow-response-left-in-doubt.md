# F59: healthy slow responses left payments in doubt

The payments tester found it, with a response that kept moving and with a quiet gRPC stream.

**Cause.** The payment had timers of its own, which took `body_timeout` as a total.

**Fix.** They are gone. The body fails by the same stall limits as any other. A response with a length that is still arriving
after 10 s begins to flow.

**Cost.** None.

**Test.** `payment_streams::a_response_that_keeps_to_the_stall_limits_is_no_doubt_however_long_it_takes`.
