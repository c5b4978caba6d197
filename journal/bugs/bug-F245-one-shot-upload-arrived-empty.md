# F245: A long one-shot upload arrived empty

The client's fix tester found it. With a network interceptor that logs bodies, the backend stored 0 of 9 MiB, and the app got a
200. The fix of F97 caused it, and no release has it.

**Cause.** The stand-in for a body of unknown length did not pass on `isOneShot()`, so the logger read it. The real send then
wrote the app's drained body again.

**Fix.** The stand-in passes it on, and fails if a one-shot body that it no longer holds is written again.

**Cost.** None known.

**Test.** `OkHttpAnswersTest.kt`: "a long one-shot upload is whole beside a logger", and "a long one-shot upload that an
interceptor has used up fails".
