# F3138: a restarted app's values got 409 for as long as two edges' clocks differed

The review of the stated limits listed it, and an outside test then showed it.

**Cause.** The client learned nothing from a 409.

**Fix.** The edge passes a backend's `larkwire-order` on, and the client's next number is above the one in a 409.

**Cost.** The first value is still refused, and a backend must name its number.

**Test.** `numbers_go_above_the_one_that_a_backend_names_in_its_refusal`.
