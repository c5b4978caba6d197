# F3106, F3107, F3119: "not now" was taken for "never"

The outside test of the cache found all three. A full room dropped a tile that could be served stale. One 503 sent 100 waiters to the origin at once. Behind a stuck owner, requests waited twice.

**Cause.** No room left the mark of a private response. A request waited once under each key, and each wait had a deadline of its own.

**Fix.** Only a private or overlong response leaves a mark. A fetch tells its waiters how it ended. After a failure one of them leads, or all take the stale response. After a failed loan they turn to the origin. All waits share one deadline.

**Tests.** In `cache_fetches`: `a_renewal_that_finds_no_room_leaves_the_stale_response`, `after_an_error_that_is_one_callers_alone_one_of_those_who_wait_fetches_for_the_rest` and `those_who_waited_for_a_fetch_that_failed_get_the_stale_response_that_allows_it`. F3119 has only its outside case.

**Cost.** While an origin refuses everyone, waiters hear of it in turn, and the last after 5 s.
