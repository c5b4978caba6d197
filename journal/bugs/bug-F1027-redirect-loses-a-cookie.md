# F1027: a redirect within one host dropped a Swift app's own `Cookie`

The outside test of the bindings found it. The follow-up got 403.

**Cause.** The header was always dropped, and only the storage's cookies were put back.

**Fix.** The app's own cookies follow within their origin, unless the redirect sets them anew. The storage's are looked up again.

**Test.** BesideStockTest.swift, "an app's own cookie follows a redirect within its host".

**Cost.** None.
