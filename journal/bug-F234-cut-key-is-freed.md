# F234: `reconcile` freed a key that the export had both cut and marked

The ledger's fix tester found it. UUIDs in quotes were cut to 36 characters, or cells ended in dots. All five payments were freed
and charged twice. The fix to F14 had left this.

**Cause.** A cut key was compared by its raw bytes, and every other trace by its letters and digits.

**Fix.** A cut key is compared with the same forms as the other traces.

**Cost.** More keys match by chance and stay in doubt. An existing test showed that: its widest cell, key 10 between two marks, now also
holds back keys 100 to 109, of which it could be a cut. That test now marks key 31. The time was not measured.

**Test.** `doubts::a_key_that_is_cut_and_also_changed_is_not_freed`.
