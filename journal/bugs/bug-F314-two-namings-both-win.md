# F314: Edges that named a user differently both ran a payment

The tester of the payments' fixes found it. During a rolling change of `user`, 98 and 114 of 300 simultaneous pairs both ran on
PostgreSQL, if another user had used the key first.

**Cause.** Such attempts meet at the key's address without a user. With that taken, each wrote its own row and read the other's in
one transaction, and both missed.

**Fix.** An attempt that finds that address taken reads the others again after its write. Both may then step back, and are told to
ask again.

**Cost.** One more round trip to the ledger for a key that another user has had.

**Test.** `keys::edges_that_name_a_user_differently_never_both_win_a_key_that_another_had`, on PostgreSQL.
