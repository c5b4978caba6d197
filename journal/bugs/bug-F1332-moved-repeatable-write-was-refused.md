# F1332: Behind an earlier interceptor, a repeatable write failed once it was moved

The outside test of phones found it, with a 307 and with a later interceptor that added to the query.

**Cause.** The app's request was compared with what finally left, and not with what the earlier interceptor had passed on.

**Fix.** `Writes.comesUnwatched` notes whether that interceptor has moved a write. If it has not, later stages may.

**Cost.** None.

**Test.** `OkHttpEndingsTest.kt`: "and may then be moved by a later interceptor or a 307".
