# F1106: An heir exited although its elder had died

The outside test of operators' tools found it. The ledger crashed just before a take-over, the old edge was killed, and nothing served.

**Cause.** The heir waited for the shards of the offer without reading its line.

**Fix.** It reads the line while it waits, and so starts over when the elder has gone.

**Cost.** None.

**Test.** The command's `take_over::reloads::an_heir_that_cannot_match_its_elder_goes_on_when_that_dies`, which failed before.
