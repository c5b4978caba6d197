# F3346: an imported key was forgotten early

**Found by** the outside test of the operator's tools.

**How it showed.** `kept --forget-before` dropped a key whose response had expired after that day.

**Cause.** `import` dated the key, and expiry left an existing date as it was.

**Fix.** Expiry moves the date forward, on both databases.

**Cost.** One more statement for each undated key that expires on SQLite. A PostgreSQL ledger of 0.6.0 needs one `ledger migrate`.

**Test.** `an_imported_key_is_dated_by_the_expiry_of_its_response` in `crates/ledger/tests/it/kept.rs`.
