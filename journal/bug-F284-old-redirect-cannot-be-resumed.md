# F284: a payment that 0.2.0 had redirected got 422 after the upgrade

The second operator tester found it. The redirect was within one host, and the retry was identical. No release has it.

**Cause.** Nothing read the notes of 0.2.0, so the retry met only the record of the request that had followed.

**Fix.** The note's redirect is given again if the caller has used the key in this scope, and the `location` stays on the host.
Whatever follows it then meets that record, and cannot run. A note that leads elsewhere may be outdated (F156), so it gets
`redirected_earlier`.

The edge does not look whether that `location` has another `user`. If it has, and 0.2.0 later sent the same request to a second
place, where an edge of this release ran it, the first place could run it too. That was not tried.

**Cost.** As for [F41](bug-F41-redirect-to-another-scope.md).

**Test.** `scope_changes::a_payment_that_0_2_0_redirected_within_its_host_is_led_to_its_receipt`. The script passes.
