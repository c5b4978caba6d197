# A change could bring in a chain that was out of date

The outside test of the operator's tools found both. `--check` and a reload took the expired certificate that a renewal had just refused (F3193), and a renewal took an expired intermediate (F3194). Every handshake then failed.

**Cause.** Only a renewal looked at dates, and only at each chain's first certificate.

**Fix.** `--check`, a reload, a renewal and a take-over all call `Config::check_dates`, which follows each chain from its first certificate to a root.

A check at loading would have been simpler. But one host's expired certificate would then keep a crashed edge from starting, and hold up the removal of a key. So a start is not refused, and a chain that is already in service passes. The old edge names those in its offer.

**Cost.** `--check` knows no running edge, so it also fails for a chain that a reload would let stay. So does a take-over from 0.6.0, which names none.

**Test.** `renewals.rs`: `no_kind_of_change_takes_a_chain_that_is_out_of_date`, and the two tests after it.
