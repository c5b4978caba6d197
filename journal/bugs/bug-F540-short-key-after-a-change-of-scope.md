# F540: a short key got 400 just after its host was made per user

A test by the manual found it before any release: `ledger scope --per-user`, and then a payment with the key `17`.

**Cause.** The edge judged the key's length by a charter that was up to a second old. Its verdict, `invalid`, told the app that the request had to change.
F509 was the other refusal that rested on the charter alone.

**Fix.** That refusal now follows a read of the key's shard, which shows any newer charter.

**Test.** `a_short_key_pays_as_soon_as_its_host_is_per_user`, which failed before the fix.
