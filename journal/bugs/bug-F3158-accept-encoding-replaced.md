# F3158: Swift's session replaced `Accept-Encoding: identity`

The outside test of the bindings showed it. A long download on a compressing route could not continue when its edge died.

**Cause.** `Request.gzip`, which a session always sets, overwrote the header.

**Fix.** The app's own list is sent, less the codings that the library cannot unpack. Sending it whole would have let a server choose `deflate`, which the stock session unpacks and Larkwire does not.

**Cost.** None.

**Test.** `codings.rs`: `an_apps_own_codings_are_kept_as_far_as_they_can_be_unpacked`. `UrlSessionTest.swift`: "a session gets whole bodies".
