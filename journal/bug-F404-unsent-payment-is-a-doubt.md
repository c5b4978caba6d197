# F404: A payment whose escaped target is too long is left in doubt

The tester of the wire's fixes found it, with 11,000 raw `é` in a query. F368's fix caused it.

**Cause.** The target is escaped only as it is sent to an HTTP/2 backend, and a failure there counts as one that may have run.

**It is open.** It came too late for a fix to be tried. The tester suggests a 414 before the claim.
