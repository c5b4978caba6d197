# F228: across the upgrade, an identical retry got 403

The edge's fix tester found it. The fix of F47 caused it, and no release has it. The request had a header such as
`x-user-timezone` or `x-request-uuid`, and no retry secret.

**Cause.** Records are not shared with earlier releases if those overlooked a header that names somebody. Any name with
`user`, `account` or `uid` in it was taken to do so.

**Fix.** A name that ends in a trait which many people share, such as `timezone`, `type` or `method`, names nobody. Nor does a
request's UUID.

It is still a judgement by name, since an old record holds no trace of such a header. A name that is not known as a trait
costs a replay, and leaks nothing ([F47](bug-F47-another-tenant-gets-the-replay.md)).

**Cost.** Callers who share a token and differ only in such a trait are one to old records, as they were to 0.2.0.

**Test.** `upgrade::a_record_of_0_2_0_opens_to_its_caller_unless_that_release_overlooked_who_it_was`.
