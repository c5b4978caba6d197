# F3386: Many random IDs were taken for new handlers

The outside test of settling's fixes found it. A payment at `/rides/cus_NffrFeUfNV2Hib/pay` whose backend died stayed in doubt.

**Cause.** An ID needed three runs of digits, and no hyphen.

**Fix.** A ULID is an ID. So is a name of 14 letters or more whose capitals and digits lie closer than those of words in camel case.

**Test.** `handler::tests::ids_are_folded`, `versions_and_names_are_not` and `nine_in_ten_random_names_are_ids`.

**Cost.** No spelling tells every ID from every name, and a name that is folded borrows a proof. So up to one in ten IDs of 20 letters is still kept.
