# F327: The follower of a stored 307 was charged again in another scope

The tester of the latest payment fixes found it. `/pay` charged and answered 307 to a route that named its user differently, and
`curl -L` paid there too. Our fix of F301 widened it.

**Cause.** A row of another scope at another path was taken for another payment.

**Fix.** It bars a request if it holds a 307 or 308, which clients follow with the same request and key.

**Cost.** Another user's equal key is taken too, if that row has no user.

**Test.** `scope_changes::the_follower_of_a_stored_redirect_does_not_run_in_another_scope`.
