# F234: `reconcile` freed a key that the export had both cut and marked

The ledger's fix tester found it. UUIDs in quotes were cut to 36 characters, or cells ended in dots. All five payments were freed
and charged twice. The fix to F14 had left this.

**Cause.** A cut key was compared by its raw bytes, and every other trace by its letters and digits.

**Fix.** A cut key is compared with the same forms as the other traces.

**Cost.** More keys match by chance and stay in doubt. An existing test showed that: its widest cell, key 10 between two marks, now also
holds back keys 100 to 109, of which it could be a cut. That test now marks key 31. The time was not measured.

**Test.** `doubts::a_key_that_is_cut_and_also_changed_is_not_freed`.

## What was left

A key that had lost its start or its middle was still freed. No list of the ways to change a key is complete, so the list is deleted.

**Fix.** Nothing is freed unless the ledger holds the key of every record that ran, exactly as the export spells it. A changed key is one that
it does not hold, whatever changed it. A key that is cut to another payment's is the exception, so a doubt also stays if it is longer than every
key in the export and contains one of the longest. An export that turns one real key into another in some other way reads like an honest one.

Having each record name its claim would need no look-up, but would end freeing by absence, and a query for the listed keys finds nothing in a
backend that cuts them.

**Cost.** An export with a payment that the ledger has expired or lost frees nothing, and has to be narrowed. Each record is looked up, 256 to a
query. That was not measured.

**Test.** `freeing::an_export_with_a_key_that_the_ledger_does_not_hold_frees_nothing`, `every_record_of_a_long_export_is_looked_up` and
`a_key_that_may_be_cut_to_another_payments_is_not_freed`.

Deleting the list was a mistake, and it is back beside the new rule: see F306.
