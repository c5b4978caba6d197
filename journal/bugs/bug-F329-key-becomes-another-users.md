# F329: `reconcile` freed a key that the export had turned into another user's

An operator tester of the last fixes found it. Alice's `17.10` was exported as `17.1`, which Bob had paid under, and she was charged again.

**Cause.** A record passed if anybody's payment had its key. The search for changed keys knows only some changes, and a date that
becomes `46394` is beyond any search.

**Fix.** Each record of a run is matched to a payment of its own, under the host and user that it names. [F306](bug-F306-key-folds-onto-another.md)
rejected that because many exports name no user. Such a record now counts only for doubts that have no user either. The row that a user's
payment leaves under no user is not a payment, or Bob's would account for Alice's record.

The same mistake let one payment account for any number of records, so Alice's own `17.1` hid her `17.10`. Records are now counted.

At first a record under the wrong host kept every host's doubts. An existing test showed that, and it now keeps only that host's, and users'.

**What cannot be known.** If the export turns a key into another of the same user's, and leaves that other payment out, the file is byte for byte an
honest export in which the doubt did not run. Only the search can object then.

**Cost.** An export that repeats a payment frees nothing, and one with no `user` frees no user's doubt once it has any user's record. Both say why. Each record
takes a read of its rows, and about 10 bytes of memory. Not measured.

**Test.** `freeing::a_key_that_became_another_users_is_not_freed` and `one_payment_accounts_for_only_one_record`.
`every_record_of_a_long_export_is_looked_up` repeated one payment 601 times, and now has 601 payments.
