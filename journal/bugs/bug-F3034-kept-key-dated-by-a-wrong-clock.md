# F3034: a wrong clock let a new key be forgotten

**Found by** the outside test of the design review's leads.

**How it showed.** A key expired while the machine was two years behind. `kept --forget-before` dropped it as old, and it ran again.

**Cause.** Kept keys were dated by the machine's clock alone, in expiry and in `import`.

**Fix.** They get the later of that and the ledger's clock. `ledger migrate` now also installs the functions on a PostgreSQL ledger that has format 3 already.

**Cost.** A PostgreSQL ledger of 0.6.0 needs one `ledger migrate`.

**Test.** `an_undated_key_never_runs_again_until_an_operator_forgets_it` in `crates/ledger/tests/it/kept.rs`.
