# F47: a caller who shared a secret got another's receipt

The leads tester found it. The callers differed in `x-tenant-slug`, or in `x-user-id` on a route with `credential_headers` or
in a record of 0.1.0.

**Cause.** A header counted only if its name was on a list.

**Fix.** Every header and cookie counts, unless it is known to say nothing of the sender, or the route ignores it. A name
that is missing from that list costs a replay, and leaks nothing.

A new record still carries the proofs of earlier releases for their edges, and an annex after it says that this release must
not use them. An old record holds no trace of the headers that its release overlooked. At first it opened unless such a header
had a name that points to a person, so `kunde: bob` still got Ann's receipt, and so did another `x-api-key` beside a shared
token. Now it opens only if every such header is known to name nobody, or the route ignores it.

**No fix can serve every owner of an old record.** Let Ann pay with `kunde: ann`, or in a second history let Bob pay with
`kunde: bob` and the same token. The old release writes the same record in both. A retry with `kunde: ann` is the owner's in
the first, and a stranger's in the second. So both get the receipt or neither does, and the edge withholds it. The 403 is true
of both: the key is in use, and the request may have run if it was the caller's.

By the same argument, a stranger who sends no overlooked header at all, or only a device's ID or a trait, is one with an owner
who sent the same. Refusing those would shut every old record to every owner without the retry secret, so they open.

**Cost.** A retry without the secret that changes a header of its own gets 403, until the route lists it in
`ignored_headers`. So does one that crosses an upgrade with a header that the edge does not know. The audit's own marker of each
send was such a header, and is now `x-attempt`. A record grows by about 21 bytes.

**Test.** `callers::callers_who_differ_in_any_header_or_cookie_of_the_app_are_two`, and the tests in `upgrade` on records
that 0.1.0 and 0.2.0 wrote.
