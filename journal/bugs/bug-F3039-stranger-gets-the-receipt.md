# F3039: after a restore, a stranger got the payer's receipt

**Found by** the outside test of the project's recorded limits, and seeds 4389 and 4898 of the simulation.

**How it showed.** A backup held Bob's open claim. Ann then paid with that key. `reconcile` gave her response to the restored claim, and Bob read it.

**Cause.** A record with only a key was taken for the claim's own. That holds only while no commit is lost, and a shared key's claim has no readable user to compare.

**Fix.** The charter notes the time of the last loss. A shared key's claim from before that takes a response, or a record that names a user, only with its own attempt. `resolve --body` needs `--attempt` for it.

**Cost.** Claims from the hour after a loss are treated alike, since shards' clocks may differ by that much.

**Test.** `a_restored_claim_gets_a_response_only_from_its_own_attempt` in `crates/cli/tests/it/import.rs`.
