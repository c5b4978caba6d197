# F1032: a Swift POST with no type lost the form type

The outside test of the bindings found it. The backend read an empty form, and answered 200.

**Cause.** The binding added none of the headers that Foundation's own protocol does.

**Fix.** It adds that type, `Accept`, `Accept-Language` and `User-Agent`, where the app has set none.

**Test.** BesideStockTest.swift, "a request has the system's headers".

**Cost.** Three more headers, which QPACK's table holds.
