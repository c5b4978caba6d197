# F1151: A connect timeout failed calls in a tunnel

The outside test of the bindings' fixes found it. With 2 s, half of a connected app's reads failed in a pause of 10 s that plain OkHttp outlasts.

**Cause.** The connect timeout also bounded the wait on a connection that had gone quiet.

**Fix.** It applies only until a call of the interceptor has reached an edge.

**Cost.** After that, a call with no edge waits for its read timeout.

**Test.** `OkHttpLimitsTest.kt`: "an app that has been connected waits through a tunnel, whatever its connect timeout".
