# F47: a caller who shared a secret got another's receipt

The leads tester found it. The callers differed in `x-tenant-slug`, or in `x-user-id` on a route with `credential_headers` or
in a record of 0.1.0.

**Cause.** A header counted only if its name was on a list.

**Fix.** Every header and cookie counts, unless it is known to say nothing of the sender, or the route ignores it. A name
that is missing from that list costs a replay, and leaks nothing.

A new record still carries the proofs of earlier releases for their edges, and an annex after it says that this release must
not use them. An old record holds no trace of the headers that its release overlooked. It opens unless the retry has such a
header whose name points to a person, a tenant or a further secret. Refusing every unknown header there would have locked out
owners who only send their app's version.

**Cost.** A retry without the secret that changes a header of its own gets 403, until the route lists it in
`ignored_headers`. The audit's own marker of each send was such a header, and is now `x-attempt`. Old records stay as open as
they were to callers who differ in a name that points to nobody. A record grows by about 21 bytes.

**Test.** `callers::callers_who_differ_in_any_header_or_cookie_of_the_app_are_two`, and the tests in `upgrade` on records
that 0.1.0 and 0.2.0 wrote.
