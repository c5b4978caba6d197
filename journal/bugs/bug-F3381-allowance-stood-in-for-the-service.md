# F3381: An allowance let another service void a claim of 0.6.0

The outside test of settling's fixes found it. After the shop's `voids --allow /`, its edge voided a ride that had charged.

**Cause.** Such a claim names no backends, and an allowance alone made its void believed.

**Fix.** The backends must also give the result of a finished payment of the claim's route and host. A row that settling finds for a claim of 0.6.0 can be that payment.

**Test.** `stored`, in which the void of 0.6.0's claim is believed by such a payment.

**Cost.** Such a doubt waits for one success on its route and host at a new edge.
