# F433: `reconcile --host` settled a doubt with another user's receipt

The operator tester found what was left of F198. Bob's key had expired, and Ann's equal key was in doubt on a route without `user`. His record settled it, and she got his receipt.

**Cause.** `--host` turned off the check for expired keys, which also stood guard over records that name a user where the doubt has none.

**Fix.** Once the ledger has expired or lost a key, such a record settles nothing, with or without `--host`.

**Cost.** An export has to leave `user` empty for routes that have none.

**Test.** `freeing::nor_does_a_users_record_settle_a_doubt_that_has_no_user`.
