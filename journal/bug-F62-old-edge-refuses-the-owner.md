# F62: an edge of 0.1.0 answered 403 to a payment's owner

The operator tester found it, with `x-device-id` beside a token.

**Cause.** 0.2.0 left out the proof that 0.1.0 knows whenever any further header counted.

**Fix.** A record carries that proof unless a header that 0.1.0 overlooks points to a person, a tenant or a further secret. A
device's ID does not, nor does an API key beside a bearer token.

With `x-user-id` the 403 stays, and cannot go: 0.1.0 does not read that header, so what opens for the owner would open for
anyone who shares the token ([F47](bug-F47-another-tenant-gets-the-replay.md)).

**Cost.** 16 bytes in such a record.

**Test.** `upgrade::a_new_record_opens_to_what_0_1_0_knows_of_its_caller_unless_it_names_a_user`. Real edges of 0.1.0, 0.2.0
and this code on one ledger ran each of 35 keys once.
