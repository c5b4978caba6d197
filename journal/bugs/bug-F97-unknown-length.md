# F97: An upload of unknown length ran out of memory

The bindings tester found it. It was 300 MB, with a heap of 512 MB.

**Cause.** Only a known length was compared with the limit, and the body was then copied whole.

**Fix.** A thread writes such a body into a short queue. If it ends within 8 MiB, Larkwire sends it. Otherwise OkHttp sends that
start and then the rest, so the body is written once.

Leaving every such body to OkHttp would have failed the payments of apps that compress requests.

**Cost.** A thread for each such request. Network interceptors see a stand-in for the body.

**Test.** `OkHttpBodiesTest.kt`: "a long upload of unknown length is streamed", with a heap of 256 MB.

The fix is superseded by [okhttp-uploads.md](../okhttp-uploads.md), which reads no body ahead. The tests stand.
