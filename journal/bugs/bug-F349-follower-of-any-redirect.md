# F349: The follower of a 302, or of a redirect that still flowed, ran in another scope

The operator tester found it, with Node's `fetch`. It is the rest of [F327](bug-F327-follower-pays-in-another-scope.md).

**Cause.** That fix guessed which redirects clients follow with their key, and that a redirect is stored before it is seen.

**Fix.** Another path sets a row aside only once it is known to have ended in no redirect. A request waits for a running one, and a
doubt bars it.

**Cost.** Until it is settled, a doubt on a route with no `user`, or with another claim, takes its key from users at other paths.

**Test.** `scope_changes::no_redirects_follower_runs_in_another_scope_though_the_redirect_still_flows_or_is_cut`.

The first fix counted 303 too, which is followed with a GET. The tester of the payments' fixes showed that one receipt page then took
its key from all users of another route. A 301 or 302 still counts, since a PUT follows those. But a follower has its first request's token, so a row
with a user bars nobody whose token lacks that claim
(`scope_changes::a_redirect_at_another_route_bars_no_user_whose_token_lacks_that_routes_claim`).

**The wait caused F378, which is open.** A handler that passes its key on to a route with another `user` waits for itself, and gets 409.
Its call is the same as a follower until the first request ends. Holding back every redirect until it is stored would end the wait,
but a long one would have to be kept whole. The fix stays, since that refusal is better than the second charge.
