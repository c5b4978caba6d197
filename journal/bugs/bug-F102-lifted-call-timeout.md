# F102: An event stream was cut at a lifted `callTimeout`

The bindings tester found it. It had called `timeoutEarlyExit()`, as okhttp-sse does.

**Cause.** The timeout was copied into a deadline when the request was sent.

**Fix.** The call's own flag is read whenever the time has passed.

**Cost.** None known.

**Test.** `OkHttpBodiesTest.kt`: "a call timeout can be lifted for an event stream".
