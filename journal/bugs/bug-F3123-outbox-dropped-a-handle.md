# F3123: Rust's outbox dropped a prepared request's handle

The outside test of the client library found it. A payment that had ended as unknown was stored, and ran again under a new key.

**Cause.** `enqueue` looked for a handle's headers, and `prepare` keeps it in an extension.

**Fix.** Such a request is refused, as the bindings did already. So are `Latest` and `Streaming`.

**Cost.** None.

**Test.** `no_credential_reaches_the_disk_and_what_could_never_be_sent_is_refused`.
