# F23: One edge with a short retention erased every edge's keys

The leads tester found it. An edge with `24s` for `24h` was up for a few seconds of a rolling restart, and a retry was
charged again.

**Cause.** Whichever edge ticked the clock set the horizon by its own setting.

**Fix.** The store records the longest retention that an edge has connected with, and the trigger of F13 holds the horizon to
it. A ledger of an earlier release gets the one that its horizon shows. An edge with a shorter one logs a warning. Shortening
is now an operator's act: `larkwire ledger retention --shorten`.

Two tests let a second edge with a retention of 1 s expire keys. They now shorten the
retention first, and assert what they did before.

**Cost.** Lowering `key_retention` takes one more command. An edge runs one more statement when it connects.

**Test.** `aging::one_edge_cannot_shorten_the_retention`. `an_upgraded_ledger_keeps_the_retention_that_it_had` was written
after the fix.
