# F246: An app whose interceptor adds keys could not resume a payment

The client's fix tester found it. Each resume of a charged payment ended as unknown, with "a new payment needs a new handle".
The fix of F69 caused it, and no release has it.

**Cause.** The client refuses a key that is not its handle's. The interceptor dropped a drawn key only if the handle came from
the same call.

**Fix.** It also drops it if the app's own request had that handle and no key. A key that the app put beside another handle is
still refused.

**Cost.** A key that an interceptor derives from the order is dropped too, since it cannot be told from a drawn one.

**Test.** `OkHttpAnswersTest.kt`: "a handle is sent and resumed through an interceptor that draws keys".
