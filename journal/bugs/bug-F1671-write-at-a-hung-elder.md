# F1671: A write that was open at an elder that hung left the old body in its heir's cache

The outside test of the take-overs' fixes found it. The heir went on without the elder, the write took effect, and the heir served the old body. After a further take-over, a kill of the elder removed nothing either.

**Cause.** The heir acted on the elder's list of open writes only when the tie closed.

**Fix.** It does so when it leaves the elder behind too, and the bequest passes those URLs on. If it has had no list, as when the elder hung while an edge in between read the tie, it stores nothing for 60 s, as for F1670.

**Test.** `take_over::hangs::a_write_that_is_open_at_a_hung_elder_keeps_its_url_out_of_the_cache`.

**Cost.** While an edge that was left behind stays hung, each later heir leaves it behind again (F1672), and then caches nothing for a minute.
