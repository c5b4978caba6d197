# F63: A `host` header paid twice at the fallback to TCP

The client tester found it. A payment with a `host` header lost UDP while it ran. Its retry over HTTP/2 was charged again, and the
command exited with 0.

**Cause.** Each protocol worked out the authority for itself. HTTP/3 took the header, and HTTP/2 and HTTP/1.1 the URI. A key
belongs to a host, so the retry was a new payment.

**Fix.** `call::head::settle` moves the header into the URI once, after the machine to dial has been chosen. The same mistake lay
between calls, since nothing tied a stored handle to its host. A handle is now `v2` and names it, and `resume` and `status` refuse
another. A redirect that freed the key brings a handle for its new host. Having the edge take the scope from the handle was
considered, but an older edge would ignore that and charge again.

**Cost.** Clients of 0.2.0 cannot read a `v2` handle. A `v1` handle still opens, and is bound to no host.

**Test.** `wires::a_host_header_names_the_same_host_on_every_wire`, `scope::a_handle_goes_with_no_other_key_and_to_no_other_host`
and `scope::a_redirect_that_freed_the_key_brings_a_handle_for_the_new_host`. `scope::a_handle_of_the_first_format_still_resumes`
holds the old format.
