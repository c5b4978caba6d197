# F1050: A take-over in an outage threw away responses

The outside test of take-overs found it. The old edge exited after 65 s, the retry got `unknown`, and no log line had the key.

**Cause.** An edge with an heir waited for the ledger no longer than one that is stopped.

**Fix.** It waits until the ledger has every outcome, or until a signal starts the 60 s of a stop. So does [an outage that the heir does not share](bug-F1223-old-edge-outlives-a-ledgers-move.md). A payment that is running or unstored at an exit is logged with its key.

**Cost.** The old process stays for the whole outage, and passes the new one's packets on.

**Test.** The command's `take_over::open_work::an_old_edge_keeps_a_response_through_a_long_outage`. The log is held by `a_response_that_is_given_up_is_logged_with_its_key`.
