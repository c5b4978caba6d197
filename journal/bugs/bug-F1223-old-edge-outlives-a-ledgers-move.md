# F1223: An old edge waited for good at a ledger's former address

The outside test of [F1050](bug-F1050-take-over-drops-unstored-responses.md)'s fix found it. When the heir crashed 90 s after a reload, the old edge took charge and refused every payment.

**Cause.** It took any failure to reach the ledger for an outage that would end.

**Fix.** An heir answers each pulse with the shards that the youngest edge can use. An old edge with no connections waits without limit only in an outage that both have. In one of its own it replaces no heir, and after 10 s it stops as on a signal.

**Cost.** That stop still gives the ledger 60 s, in case it returns. If the heir crashes within those 75 s or so, a supervisor that waits for both processes restarts it that much later. A response that only the old edge has is given up, and logged with its key. An heir of 0.4.0 reports no outage, so its elder gives up too.

**Test.** The command's `take_over::ledgers::an_old_edge_whose_ledger_has_moved_exits_and_does_not_replace_its_heir`.

**Limit.** An old edge that still has connections replaces a dead heir with the settings that it has, as in 0.4.0, and sets `larkwire_reload_failed`. That is F1577, which `twice/cut_off_elder_with_connections_replaces_its_heir.py` shows.
