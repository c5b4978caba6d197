# F1344: After a rollback, the old edge gave up in an outage that both had

The outside test of the operator's tools found it. A payment was left in doubt.

**Cause.** An heir of 0.4.0 says nothing of its shards, and no word was read as no outage.

**Fix.** The old edge gives up only on the youngest edge's word that it can use the shard. That word lapses 2 s after its sender has exited.

**Cost.** If one take-over both goes back to 0.4.0 and leaves the old edge without its ledger for good, that edge waits until it is stopped, and replaces an heir that dies. It sees the same as in a shared outage, where giving up would lose a response.

**Test.** The command's `take_over::rollbacks::an_old_edge_keeps_a_response_through_an_outage_after_a_rollback`.
