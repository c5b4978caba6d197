# F229: a payment that had followed a redirect ran again once the redirect expired

The edge's fix tester found it. The hops that fixed [F41](bug-F41-redirect-to-another-scope.md), F156 and F160 caused it, and
no release has it. On a route that names 307, a retry was charged again, while its doubt was listed or within the retention.

**Cause.** The only way to a hop was the redirect before it. That is older than the payment, and a doubt never expires. The
retry found the first hop empty, and claimed it.

**Fix.** A payment is always at its key's own address, whatever redirects led to it, so nothing has to last for it to be found.

The first fix added a *trail*, one more row that said that the payment was at some hop. It raced with the hop's own row
([F267](bug-F267-copies-after-a-redirect-get-422.md)). Keeping redirects for longer would only have moved the day, since a doubt
can stay for ever.

**Cost.** Once its note has expired, a retry at the first URL gets 422. The last URL still answers it.

**Test.** `redirects::a_payment_is_found_after_the_redirects_that_led_to_it_have_expired` and
`redirects::a_doubt_that_has_outlived_its_redirects_is_taken_over_whole`.
