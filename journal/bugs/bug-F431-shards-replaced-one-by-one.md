# F431: Shards that were replaced one by one outlasted the refusal

The operator tester found it in F24's fix. An edge was cut off with two of three shards, which two commands then replaced. 24 of 24 keys that it charged ran again.

**Cause.** Each command counted only its own shards, and so allowed for one retention. But the two old stores were a majority, and confirmed each other for ever.

**Fix.** A command also counts the shards whose former stores may still be in use. If that makes a majority, none of their times has an end.

**Cost.** Two unrelated replacements within a retention also need the operator's word.

**Test.** `replacements::*::so_does_it_if_they_are_replaced_one_by_one`.
