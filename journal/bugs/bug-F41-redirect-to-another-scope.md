# F41: a payment that was redirected to another scope ran twice

The payments tester found it. The payment ran at another host, or on a route with `user`. Once the redirect had ended, a
retry at the first URL ran again.

**Cause.** A redirect freed the key and left a note beside it, which was read only after a mismatch.

**Fix.** A stored redirect is the key's record, like any response. One that the route names is noted, and the key is freed only
behind that note. Every claim that may be a retry reads its request's note, so the first URL never forwards that request again.
A second note, of the key alone, has a status query say `unknown`, since the payment may have run in another scope.

A first fix did away with notes. A named redirect became the key's record, and the next request went on to a *hop* with an
address of its own. That saved a read, and caused [F229](bug-F229-redirect-expires-before-its-payment.md) and
[more](bug-F267-copies-after-a-redirect-get-422.md). It also left the notes of 0.2.0 unread, so across an upgrade the bug stayed.

Those are now read too. 0.2.0 kept only a request's first redirect, so the payment may have run at a later one (F156). Such a
request gets `redirected_earlier`, unless its redirect [is known to be safe](bug-F284-old-redirect-cannot-be-resumed.md).

The address of such a note is a hash of the whole request. 0.2.0 hashed a body in br or zstd, or a large one in gzip, as it was
written, so a compressed request is looked for in that form too, at the cost of a read
(`scope_changes::a_compressed_request_that_0_2_0_redirected_is_not_forwarded_again`). A status query has no request, so before it
says `absent` it lists up to eight notes with the key's text, which share the first half of their address. One of 0.2.0 makes it
`unknown`, whoever's it is, since it names no host or user
(`scope_changes::a_question_about_a_request_that_0_2_0_sent_to_another_host_is_not_told_absent`).

A retry whose token had lost the claim that named its user still missed such a note. If it has the handle's secret, it now lists the notes too, and one of 0.2.0 bars
it if that secret opens it and it is for this request. That costs one more list, and a read for each note, on a ledger that an earlier release has used
(`scope_changes::a_handle_finds_the_redirect_that_0_2_0_noted_though_its_token_has_lost_the_claim`). Without the secret the note cannot be opened, and may be any other
user's, as in [F46](bug-F46-reload-changes-the-scope.md).

**No fix is possible** for a retry of such a br or zstd body that is compressed anew. Its note has only a hash of the first bytes,
so it is the same to the edge as the request that follows the redirect, which must run.

**Cost.** A claim of a key that the client did not just draw takes one more read, or two on a route with `user`. On a route that
names a redirect, every claim takes a second commit. Neither was measured. A request that 0.2.0 redirected, and that has not run
on its host, cannot start again at its first URL until the note expires.

**Test.** `redirects::a_payment_that_was_sent_to_another_host_is_never_forwarded_at_the_first_again`, and
`scope_changes::a_request_that_0_2_0_redirected_is_not_forwarded_again` on a note that 0.2.0 wrote. Since
[F327](bug-F327-follower-pays-in-another-scope.md) the case exits 2, as a stored 307 cannot be followed into another scope. A copy whose
route names 307 shows the bug on 0.2.0, and passes now.
