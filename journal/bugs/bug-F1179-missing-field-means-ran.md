# F1179: A record without `ran` completed a payment that never ran

The outside test of upgrades and operators' commands found it. JSON that leaves out a false showed it, and so did the list itself as the records.

**Cause.** The field's default was true.

**Fix.** It has no default. A file may lack it only throughout, without `--list`, and with a `status` in each record or `--all-ran`.

**Test.** `freeing::no_missing_field_says_that_a_payment_ran`.

**Cost.** A file of bare keys needs the flag.
