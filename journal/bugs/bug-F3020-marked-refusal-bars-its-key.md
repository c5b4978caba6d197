# F3020: A marked refusal barred its key

The outside test of payments found it. A backend marked all of its errors, so a listed 401 was stored.

**Cause.** A mark outranked `refused_statuses` on routes where it only says that an error is no proxy's.

**Fix.** With no `settle_path`, a listed status frees the key whether or not it is marked.

**Test.** `settling::with_no_settle_path_a_listed_status_frees_the_key_although_it_is_marked`.

**Cost.** None.
