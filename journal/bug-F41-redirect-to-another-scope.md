# F41: a payment that was redirected to another scope ran twice

The payments tester found it. The payment ran at another host, or on a route with `user`. Once the redirect had ended, a
retry at the first URL ran again.

**Cause.** A redirect freed the key and left a note beside it, which was read only after a mismatch.

**Fix.** The notes are gone. A redirect is the key's own record, so the first URL never forwards that request again. If the
route names the status, the record says that it did not run, and any other request under the key goes on to the key's next
*hop*, an address of its own in the same slot. A status query follows the hops, and says `unknown` if they lead nowhere,
since the payment may have run in another scope.

That first fix stopped reading the notes that 0.2.0 had written, so across an upgrade the bug stayed. Now each claim of a key
that the client did not just draw reads the note too, and a request that has one gets `redirected_earlier`. Repeating the
noted redirect was rejected: 0.2.0 kept only a request's first redirect, so the payment may have run at a later one (F156).

Two things are left of 0.2.0's notes, whose address is a hash of the whole request. A status query has no request, so it
still says `absent` at the first host, as 0.2.0 did. And a note is missed if 0.2.0 hashed a compressed body as it was written.

**Cost.** A payment that follows a named redirect takes one more commit for each hop. A claim takes one more read, or two on a
route with `user`. That was not measured. A request that 0.2.0 redirected cannot start again at its first URL until the note
expires, even if it never ran. Within one scope such a retry gets 422.

**Test.** `redirects::a_payment_that_was_sent_to_another_host_is_never_forwarded_at_the_first_again`, and
`scope_changes::a_request_that_0_2_0_redirected_is_not_forwarded_again` on a note that 0.2.0 wrote. The case passes as it is,
and with 307 named.
