# F84: A retry on a backup host charged again

The bindings tester found it. A keyed payment missed the read timeout, an interceptor tried another name of the same edges, and
the backend charged twice under one key.

**Cause.** `History` took another host for a repeat and resumed the handle there, but a key belongs to its host. More broadly, it
guessed which requests were repeats, and each wrong guess was a second charge or another request's response.

**Fix.** A write now leaves only if it is plainly new, or under the key of the one that it repeats. A repeat has the same method,
path and bytes, and the same host. Anything between the two fails as unknown, with the payment's handle. Two interceptors in one
client share one history. Java no longer lists methods: it asks the library which are reads, and a PUT or DELETE is a write like
any other.

Sending the retry to the first host was rejected, since the app may have changed its credentials with the host.

**Cost.** A failover interceptor cannot move a payment that may have run. After a write's failure or 5xx, the call sends no other
write unless it is `REPEATABLE`.

**Test.** `OkHttpRepeatsTest.kt`: "a retry with another host never runs a POST again", and "two interceptors share what one call
has sent".
