# F1425: on a per-user host, a handle with the app's own key costs more than two round trips to the ledger

The outside test of payments found it: five, or seven once four users share the key. **It is open**, at four and five.

**Cause.** The claim, the note, the first rows of the key, the last batch of an earlier release, the other notes and the result went one after another.

**Fix.** The note now goes with the first rows, and the query for an earlier release with its batch. The other notes must wait until this one is committed, or two logins that race could miss each other. The note could go with the claim, but then every retry would write it, which is F1422.

**Test.** `twice/own_key_costs_extra_round_trips.py`, which is expected to fail.

**Cost.** None.
