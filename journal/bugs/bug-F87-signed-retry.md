# F87: A retry with a fresh timestamp charged again

The bindings tester found it. The payment was answered, and then its body or its 303's follow-up failed. The retry had a new
`?ts=`, and ran as a new payment.

**Cause.** A changed request counted as a repeat only after no response or a 5xx.

**Fix.** The status no longer makes a request new ([F84](bug-F84-backup-host.md)). With another query, a keyed retry goes under
the first key and the ledger compares them. With another body, or with no key, it is refused.

**Cost.** Two different POSTs to one path in one call now need keys of their own, or the tag `REPEATABLE`. A test that expected
both to run uses two paths instead.

**Test.** `OkHttpRepeatsTest.kt`: "a retry with another query never runs a POST again", and the same for a path and a body.

## Another path and another body

That fix still let a write by after a 2xx if both its path and its body were new, and so did keys that an interceptor drew. The
default is now the other way: once a write may have run, any other is refused. A failure no longer carries the handle of a
write with another body, once the app's own body has been seen.

**Cost.** A second write in a call needs the tag `REPEATABLE` or a call of its own. That includes a token request that gets a key, from
its route or an inherited tag, and an outbox that is flushed within a keyless write.

**What cannot be fixed.** Two sequences are still sent: a keyless write and then the app's own request, and a 401 and then a write
with another path and body. An interceptor that fetches a token sends exactly these. One that sends a write in two forms could send
the same bytes and get the same statuses. Refusing both would break every interceptor that refreshes a token, and F89 and F91 demand
that those work. After a 2xx, no second write follows one that had a key, unless the app gave each its own or a 401 came first.

**Test.** `OkHttpLookalikesTest.kt`: "a success is not repeated with another path and body", and the two tests after it.
