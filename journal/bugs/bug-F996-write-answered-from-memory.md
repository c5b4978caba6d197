# F996: A write with other headers got the first write's answer

The outside test of the JVM bindings showed it. A second account's sign-out got the first one's 200, and never left.

**Cause.** Repeats were compared without their headers, and answered from a copy.

**Fix.** The copy is gone. A repeat with no key is refused, with the first status.

**Cost.** A retry interceptor turns such a write's status into an exception.

**Test.** `OkHttpEndingsTest.kt`: "a write with other headers never gets the answer of the first", and the next.
