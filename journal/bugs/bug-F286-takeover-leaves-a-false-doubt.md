# F286: A takeover at 0.2.0 left a settled payment listed as in doubt

The second operator tester found it, on a route with `user` and `backend_deduplicates`.

**Cause.** 0.2.0 settles only the user's own row, and knows nothing of its copies.

**Fix.** The gauge no longer counts copies. `list` leaves them out, and `spread` and `reconcile` give them their own row's status. At first `list` did that
too, but it should not write.

**Cost.** If neither command runs before that row expires, the copy shows as a doubt again.

**Test.** `counts::a_takeover_by_an_earlier_release_leaves_no_doubt_listed`.
