# F1343: A refused take-over left a new ledger and its witness

The outside test of the operator's tools found it. Once the real ledger was moved there, all payments got 503.

**Cause.** A missing file passed the check for an idle store. The heir created it, and only then compared identities.

**Fix.** By the rule of [F1340](bug-F1340-late-copy-is-taken-over.md) it is refused before the ledger is opened.

**Cost.** None. An heir that names another ledger on which edges work still leaves a true witness of that one.

**Test.** `witnesses::an_heir_with_no_testimony_creates_no_ledger_and_no_witness`.
