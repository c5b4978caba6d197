# F523: OkHttp's own 504 ended a payment in doubt

A second reading found it. An interceptor that asks the cache after any failure is enough.

**Cause.** Only a 4xx from the network was kept from passing for the payment's answer.

**Fix.** While a payment is owed an answer, no response ends it, whatever its status or origin. To exempt those that an app makes up would need a guess at which they are.

**Test.** `OkHttpRepeatsTest.kt`: "no response but its own ends a payment that is in doubt".
