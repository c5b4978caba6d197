# F214: A second payment got the first one's receipt

The second client tester found it. An interceptor sent two equal top-ups with different keys in one call, and one ran.

**Cause.** Repeats were matched without their keys.

**Fix.** Requests with different keys from the app are different payments. If both were made from the call's own request, which
had no key, an interceptor may be drawing one on each pass. They then share the first key if both have that request's body, and
otherwise the second is refused.

**Cost.** Not measured.

**Test.** `OkHttpRepeatsTest.kt`: "payments with keys of their own each run".
