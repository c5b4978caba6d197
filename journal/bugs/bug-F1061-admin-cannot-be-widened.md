# F1061: No reload could widen `admin`

The outside test of take-overs found it. The new edge failed with "Address already in use".

**Cause.** It bound its address while the old edge's overlapping one was open.

**Fix.** It sets `SO_REUSEPORT` on both listeners for that one bind, and clears it again, so no unrelated edge can share the port. The kernel prefers the narrower listener, so the new edge accepts on that too until its elders have gone.

**Cost.** None.

**Test.** The command's `take_over::open_work::the_admin_address_can_be_widened_and_narrowed_on_its_port`.
