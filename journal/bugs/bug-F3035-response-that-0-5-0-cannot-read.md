# F3035: `resolve` wrote a response that 0.5.0 cannot read

**Found by** the outside test of the operator's tools.

**How it showed.** After going back to 0.5.0, each retry of the settled key got 503, and a phone reported it as not processed.

**Cause.** `resolve` and `reconcile` wrote an encrypted response on format 2, which only format 3 may hold.

**Fix.** They refuse a response until the migration. Storing it unencrypted was the other choice, and would have left it in backups.

**Cost.** Before the migration, a doubt can be settled only without a body.

**Test.** `format_2_takes_no_response_from_an_operator` in `crates/cli/tests/it/stored.rs`.
