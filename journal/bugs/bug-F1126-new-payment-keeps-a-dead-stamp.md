# F1126: After a restore, an idle app's first payment could never run

The outside test that records requests under faults found it. It ended as unknown, and every resume got `wrong_ledger`.

**Cause.** Payments skipped the check after a rest. This one left on a dead connection, so it may have run, and had to keep that connection's stamp.

**Fix.** A payment whose stamp can still change waits for the edge after a rest, as a plain write does.

**Test.** `restarts::a_new_payment_after_a_rest_takes_its_stamp_from_an_edge_that_is_there`.

**Cost.** A round trip for such a payment.
