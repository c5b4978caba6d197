# F225: A response header that was not UTF-8 was changed

The second client tester found it. Two `location` values that differed in one Latin-1 byte reached the app alike.

**Cause.** The bindings put U+FFFD in place of each bad byte.

**Fix.** Such a value is read as Latin-1, which loses nothing, and its `Header` has `is_latin1` set. A request can send it back
byte for byte. The interceptor still gives U+FFFD, because plain OkHttp does.

**Cost.** `Header` has a third field, with a default.

**Test.** `test_python.py`: `test_a_header_that_is_not_utf8_keeps_its_bytes`. `OkHttpBodiesTest.kt` compares with plain OkHttp.
