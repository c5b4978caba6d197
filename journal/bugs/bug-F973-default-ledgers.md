# F973: Two machines with default settings each ran an undated key

The outside test of double payments found it. A third party's key, and an app's own, paid once at each.

**Cause.** Each edge made a ledger of its own, and an undated key names no ledger. The shipped settings also named a file for each machine.

**Fix.** Machines that never talk cannot know of each other, so the operator has to say it. An edge whose settings name no ledger answers 503 `ledger_unnamed` for an undated key that it lacks. The shipped settings name none. New files carry a mark for this, so the default ledgers of earlier releases go on. An heir that has lost the setting does not take over.

**Cost.** A trial with curl needs `--ledger`. Two machines that each name a local file, or have a default one from 0.4.0, are still two ledgers.

**Test.** `copies::a_ledger_that_nobody_has_named_takes_no_new_undated_key`, and on the program `take_over::ledgers::a_default_ledger_takes_undated_keys_only_while_it_is_named`.
