# F864: An edge's first phones never learned its directory

A phone that knew one name had used its edge for 5 s. That edge left, and the phone waited out every deadline beside two live edges. Its saved state had no directory.
It looked like a fault of the Kotlin binding, since Python had passed. But in Python's run the edges had been up for longer.

**Cause.** A phone asks for the directory only on a connection whose SETTINGS name an edition. With a name in the file, the edge had none until it had looked that up,
and it renews its SETTINGS once a second. So a connection from the first second, or from a slow lookup, never asked. A take-over brings phones in just then.

**Fix.** An edge that is still looking up announces the edition of an empty directory. It refuses the question until it is done, and the phone asks again at its next survey.
Serving the part that needs no lookup was rejected by reading: a phone would give up the whole directory that it has for that part. Waiting for the lookups would let DNS hold up a start.

**Cost.** A refused question or two for those first phones.

**Test.** `crates/edge/tests/it/operations.rs`: `the_first_connection_hears_of_a_directory_whose_names_are_still_being_looked_up`. It failed before.
