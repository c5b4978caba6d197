# F91: A payment that had run ended as a 401

The bindings tester found it. A resumed payment had an expired token. An interceptor asked for a new one in the same call, and
handed on the refusal.

**Cause.** Any later request cleared the note of the payment's 401.

**Fix.** The note is on the payment's entry, and only its own next attempt clears it. While a payment is owed an answer, another
request's 4xx ends the pass as unknown too.

**Cost.** An interceptor's own exception for that 401 arrives as a suppressed one.

**Test.** `OkHttpRepeatsTest.kt`: "a resumed payment that is refused stays in doubt, whatever follows".
