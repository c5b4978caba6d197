# F1156: A tunnel that the app reported cut its TCP requests

The outside test of the client's fixes found it. Open writes and downloads failed 12 s after `set_networks([])`, though the same address returned. No release has it.

**Cause.** The fix of F1115 took the app's report for a sign that an edge was in reach.

**Fix.** That fix is undone.

**Cost.** F1115 is open again.

**Test.** `changing_links::a_write_over_tcp_outlasts_a_tunnel_that_the_app_reports`.
