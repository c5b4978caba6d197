# F286: A takeover at 0.2.0 left a settled payment listed as in doubt

The second operator tester found it, on a route with `user` and `backend_deduplicates`.

**Cause.** 0.2.0 settles only the user's own row, and knows nothing of its copies.

**Fix.** The gauge no longer counts copies. Listing the doubts gives such copies their own row's status. Only hiding them would have left them to hold up
`spread`, and to show again once that row had expired. They still do show if nobody lists the doubts before then.

**Cost.** `list`, and so a dry run of `reconcile`, can write.

**Test.** `counts::a_takeover_by_an_earlier_release_leaves_no_doubt_listed`.
