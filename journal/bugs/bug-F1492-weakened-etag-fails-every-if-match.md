# F1492 (open)

Behind a proxy, a write whose `if-match` has the weak `etag` of an unpacked gzip gets 412. The outside test of unpacked responses found it.

**Cause.** F1411's fix weakens the tag, and the backend compares strongly. That fix stays, since F1411 gave wrong bytes. No fix has been tried.

**Test.** known-bugs/cases/record/weakened_etag_fails_every_if_match.py.
