# F1024: the edge's own 401 crashed a Swift app

The outside test of the bindings found it. The app died in Foundation's parser of `www-authenticate`.

**Cause.** That parser reads past a last word, and the edge sent a bare `Bearer`, although RFC 6750 asks for a parameter.

**Fix.** On Linux the binding puts a space after a last word.

**Test.** BesideStockTest.swift, "a 401 reaches the app, however its challenge ends".

**Cost.** An app on Linux sees that space.
