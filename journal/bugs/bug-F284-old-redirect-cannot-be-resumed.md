# F284: a payment that 0.2.0 had redirected got 422 after the upgrade

The second operator tester found it. The redirect was within one host, and the retry was identical. No release has it.

**Cause.** Nothing read the notes of 0.2.0, so the retry met only the record of the request that had followed.

**Fix.** The note's redirect is given again if the caller has used the key in this scope, and the `location` stays on the host.
Whatever follows it then meets that record, and cannot run. A note that leads elsewhere may be outdated (F156), so it gets
`redirected_earlier`.

That first fix missed that the `location` may have another `user`, where a row of another path bars nothing. If 0.2.0 later sent
the request to a second place, and this release ran it there, the first place ran it too. Now the `location` must also have the path
of the row that uses the key. An earlier release's row has none, and bars its key at every path.

**Cost.** As for [F41](bug-F41-redirect-to-another-scope.md). After two redirects by 0.2.0, a payment that this release ran is
answered only at its last URL.

**Test.** `scope_changes::a_payment_that_0_2_0_redirected_within_its_host_is_led_to_its_receipt`. The script passes. For the rest,
`scope_changes::a_redirect_of_0_2_0_is_repeated_only_if_its_follower_meets_the_payment`.
