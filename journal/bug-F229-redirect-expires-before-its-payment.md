# F229: a payment that had followed a redirect ran again once the redirect expired

The edge's fix tester found it. The hops that fixed [F41](bug-F41-redirect-to-another-scope.md), F156 and F160 caused it, and
no release has it. On a route that names 307, a retry was charged again, while its doubt was listed or within the retention.

**Cause.** The only way to a hop was the redirect before it. That is older than the payment, and a doubt never expires. The
retry found the first hop empty, and claimed it.

**Fix.** A request that follows a redirect also claims the key's *trail*, one address for all later hops, which is settled
and expires with the payment. While the trail has a row, an empty hop is passed over.

Keeping redirects for longer would only have moved the day, since a doubt can stay for ever.

**Cost.** A claim reads one more row, or two on a route with `user`, unless Larkwire's client has drawn the key and says that
no attempt can have run. After a redirect, a payment takes twice the rows, and one more commit for each hop. None of that was
measured. Such a doubt counts twice in the gauge, as in F251.

**Test.** `redirects::a_payment_is_found_after_the_redirects_that_led_to_it_have_expired` and
`redirects::a_doubt_that_has_outlived_its_redirects_is_taken_over_whole`.
