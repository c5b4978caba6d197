# F41: a payment that was redirected to another scope ran twice

The payments tester found it. The payment ran at another host, or on a route with `user`. Once the redirect had ended, a
retry at the first URL ran again.

**Cause.** A redirect freed the key and left a note beside it, which was read only after a mismatch.

**Fix.** The notes are gone. A redirect is the key's own record, so the first URL never forwards that request again. If the
route names the status, the record says that it did not run, and any other request under the key goes on to the key's next
*hop*, an address of its own in the same slot. A status query follows the hops, and says `unknown` if they lead nowhere,
since the payment may have run in another scope.

Reading the note with every claim was the other way. It costs each payment a read, and needs a second note for status
queries.

**Cost.** A payment that follows a named redirect takes one more commit for each hop. Notes that 0.2.0 wrote are no longer
read: such a retry gets 422 within one scope, and across scopes it is forwarded as 0.2.0 would have.

**Test.** `redirects::a_payment_that_was_sent_to_another_host_is_never_forwarded_at_the_first_again`. The case passes as it
is, and with 307 named.
