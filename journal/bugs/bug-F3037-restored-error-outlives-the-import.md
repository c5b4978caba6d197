# F3037: a restored error outlived the import

**Found by** the outside test of the operator's tools.

**How it showed.** An operator of 0.5.0 freed a 500, and the key was paid. After a restore and an import, its retry got that 500.

**Cause.** Such an error was distrusted only while the loss was open, and a result is read before a kept address.

**Fix.** For an error that 0.5.0 could have corrected, an edge also reads the kept address, which wins.

**Cost.** One more read for such an error, and only after an import.

**Test.** `an_import_outranks_an_error_that_0_5_0_may_have_corrected` in `crates/ledger/tests/it/freed.rs`.
