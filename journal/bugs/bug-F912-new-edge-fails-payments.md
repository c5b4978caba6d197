# F912: An edge that started in a ledger's outage failed payments in 1.5 s

The outside record of requests under faults showed it, after a take-over.

**Cause.** The refusal of the question for a stamp was taken for overload.

**Fix.** The question uses `Failure::unavailable`, as a payment does.

**Cost.** That of [F911](bug-F911-payment-leaves-a-lone-shard.md).

**Test.** `refusals::so_does_the_question_for_a_stamp`.
