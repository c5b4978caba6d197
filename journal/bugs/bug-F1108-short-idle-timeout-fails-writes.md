# F1108: a backend whose idle timeout was under 1 s failed writes

The journal suspected it, and the outside test of operations showed it. At nginx with a timeout of 20 ms, 3 of about 770 writes ended as unknown.

**Cause.** The edge assumed that every backend keeps an idle connection for 1 s.

**Fix.** A write takes a connection only if that has been idle for at most half as long as another has been seen to survive. An earlier close starts the count again. Waiting to see a short timeout was rejected, since the first sight of it can be a failed write.

**Test.** `reuse::a_write_takes_a_connection_only_after_half_the_rest_that_another_has_survived`.

**Cost.** A few more connections for each worker and backend, at the start and after a restart.
