# F1492: the etag of an unpacked gzip failed every `if-match`

The outside test of unpacked responses found it, behind nginx.

**Cause.** F1411's fix weakened the tag, and the backend compares strongly.

**Fix.** The edge no longer unpacks such a response, so the tag stays as it is. [F1491](bug-F1491-revalidation-restores-the-strong-etag.md) has the test and the cost.
