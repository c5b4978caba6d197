# F3156: A write's error could not be read once a network interceptor had replaced its body

The outside test of the bindings showed it. The read threw `IOException` or `IllegalStateException`, where plain OkHttp gave the body.

**Cause.** The copy that is kept for an interceptor's retry asked for the trailers at the body's end. They belong to the first body, which was closed.

**Fix.** A whole body whose trailers cannot be had counts as having none.

**Cost.** None.

**Test.** `OkHttpAnswersTest.kt`: "a write's failure can be read once a network interceptor has replaced".
