# F99: The Kotlin sample crashed when offline

The bindings tester found it. `NotProcessed` escaped from it.

**Cause.** `prepare` was outside the `try`.

**Fix.** It is inside, in the sample as rewritten for [F88](bug-F88-sample-overlap.md).

**Cost.** None.

**Test.** `SampleTest.kt`: "the sample pays once if it is run offline, many times at once, and again".
