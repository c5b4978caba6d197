# F954: A drawn key ran again after its retention, if it came without its stamp

The outside test of payments found it. A status query said `absent`, and the key alone paid again.

**Cause.** A drawn key leaves no address, and only its stamp said how old it was.

**Fix.** A new key holds its stamp's time, and a missing key that is older than the horizon is refused. A `Keyed` request draws its key again once it has a stamp. The form is never a reason to forget a key (F237). It is a UUID of version 8 with 16 bits of check. In version 7, apps' own keys would be judged by their phones' clocks. In version 4, some of everyone's random keys would look dated.

**Test.** `own_keys::a_drawn_key_that_has_expired_does_not_run_again_without_its_handle`.

**Cost.** A backend must not insist on version 4. A key has 74 random bits, and the compact headers have no short form for it. Keys that earlier clients draw are not covered.
