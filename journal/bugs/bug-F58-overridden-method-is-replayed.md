# F58: a DELETE by method override got a PATCH's success

The reports tester found it. Both were POSTs under one key.

**Cause.** The fingerprint covered no header.

**Fix.** Headers that name the operation have a fingerprint of their own, in the record's annex. Putting them into the old
one would have made earlier releases refuse true retries. An unknown header of that kind makes a retry a stranger's
([F47](bug-F47-another-tenant-gets-the-replay.md)), unless it has the retry secret.

**Cost.** 16 bytes in such a record. Records of earlier releases cannot tell.

**Test.** `callers::a_header_that_names_the_operation_is_part_of_the_request`. Express with method-override got 422 too.
