# F62: an edge of 0.1.0 answered 403 to a payment's owner

The operator tester found it, with `x-device-id` beside a token.

**Cause.** 0.2.0 left out the proof that 0.1.0 knows whenever any further header counted.

**Fix.** A record carries that proof if every header that 0.1.0 overlooks is known to name nobody, as a device's ID is.

**No fix is possible** for `x-user-id`, `x-api-key` or an unknown name. 0.1.0 does not read that header, so the owner's retry
and the request of a stranger who shares the token are the same to it. A record that it can open for one, it opens for the
other. The other way round, its own records are the same whoever sent them
([F47](bug-F47-another-tenant-gets-the-replay.md)). A response must go only to its caller, so both get 403. A route on which
such a header names nobody can list it in `ignored_headers`, and then both releases replay each other's payments.

**Cost.** 16 bytes in such a record.

**Test.** `upgrade::a_new_record_opens_to_what_0_1_0_knows_of_its_caller_unless_it_names_a_user`. Real edges of 0.1.0, 0.2.0
and this code on one ledger ran each of 35 keys once.
