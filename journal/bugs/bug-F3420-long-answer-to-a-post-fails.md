# A POST's response of over 64 MiB failed in every app

The outside test of the fixes of writes found it. [Holding a success](../whole-successes.md) caused it.

**Cause.** The edge stopped holding a response at 64 MiB, and passed it on with no claim that the upload was over. The client then held it, with
the same limit.

**Fix.** For Larkwire's client the edge holds up to 4 GiB. To make the claim at 64 MiB would have let an upload be lost again.

**Cost.** More of the spool. The app still fails if the spool has no room, or if the backend needs longer than the app's timeout.

**Test.** `a_success_of_over_64_mib_is_held_for_an_app_and_flows_to_a_third_party`.
