# F3341: an imported key was reported as freed

**Found by** the outside test of the operator's tools.

**How it showed.** `resolve --did-not-run` printed `Settled`, and the retry got 410.

**Cause.** The import had kept the address beside the claim.

**Fix.** `resolve` and `reconcile` refuse, and say how to end the doubt. The address has to stay: the import may speak of another attempt, which the backup lacks. The runbook leaves listed attempts out of the export.

**Cost.** A backend's void still ends such a claim, and its retry gets 410.

**Test.** `an_imported_key_is_not_reported_as_freed` in `crates/cli/tests/it/import.rs`.
