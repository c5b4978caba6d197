# Recovery by evidence

## The problem

Outside tests followed the runbook for a restore, and got keys to run twice in eleven ways. Each command had exited with 0.
Five were files that `import` misread. Its defence was a list of bad inputs, which each test had made longer.
The others lost something besides payments: a host's scope, the end of a move, the correction of an error, or the end of a claim.

## What was chosen

**An import is checked against the ledger.** The export starts before the backup, so the ledger holds some of its keys. A column or a host that is wrong as a whole then matches nothing, whatever changed it.
That does not catch a change to only some rows, such as one rounded user. So the reader keeps its refusals too.

**The permission is recorded.** The charter lists the hosts that were imported since the last loss, and each new loss empties the list. `--accept-loss` reads that.

**A store's own charter is evidence.** It says which slots the backup had. Commands compare it with the newest before they overwrite it.

## What else was considered

| Option | Why not |
| --- | --- |
| Require an overlap in every import | Keys that 0.3.0 forgot have none, by their nature. So it is required only while a loss is open. |
| Name the hosts that lack an import | The ledger has only hashes of shared hosts, and a wildcard route lets strangers add more. Hence `--no-import '*'`. |
| Copy moved rows back during `identity --change` | A copy races with claims at the restored shard. Setting the slot to moving again uses the fence that moves already have. |
| Keep slots from moving to an earlier shard | Ledgers exist in which they have. Treating the loss as every shard's is simpler, and lasts one retention. |
| Refuse every new host while a loss is open | Only a route with a `user` can have been per user, so the others need not wait. |
| Compare a record's user with a shared key's claim | The claim's user is hashed under a key that only the caller has. The attempt can be compared. |

No format changed. The charter has one more field at its end, which a command of 0.6.0 drops.
