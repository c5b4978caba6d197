# F915: Steering failed a long streamed payment

The outside test of leads showed it, after a shard's outage.

**Cause.** The client said `steerable` although it could not send the body again.

**Fix.** It says `fixed` unless the body is sure to be kept.

**Cost.** Such a payment may use a distant shard.

**Test.** `refusals::a_payment_whose_body_may_be_too_long_to_send_again_is_not_steerable`.
