# F3003: One service's edge voided another's payment

The outside test that followed other areas' leads found it. Two services shared a ledger, each with a route named `/`. The shop's sweep asked the shop about the rides' claim, and freed its key.

**Cause.** A claim recorded only its route's name.

**Fix.** A claim records its deployment. Other backends are believed only once they have given the result of a finished payment of that service. Services no longer take each other's turns to sweep. See [the design](../evidence-for-voids.md).

**Test.** `voids::other_backends_void_an_attempt_only_if_they_have_its_services_table`, and the model's safeguard `SameService`.

**Cost.** One more question for each void that comes from another machine. Each distinct list of backends sweeps by itself.
