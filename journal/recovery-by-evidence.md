# Recovery by evidence

## The problem

Outside tests followed the runbook for a restore, and got keys to run twice in eleven ways. Each command had exited with 0.
Five were files that `import` misread. Its defence was a list of bad inputs, which each test had made longer.
The others lost something besides payments: a host's scope, the end of a move, the correction of an error, or the end of a claim.

## What was chosen

**An import is checked against the ledger.** The export starts before the backup, so the ledger holds some of its keys. A column or a host that is wrong as a whole then matches nothing, whatever changed it.
That does not catch a change to only some rows, such as one rounded user. So the reader keeps its refusals too.
Where a change can be undone, the import stores each spelling instead: the forms of a UUID, and a number with leading zeros. To refuse a partial overlap would need the time of each row, which exports lack.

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

## What stays open

These designs were worked through against the code. Only the first was built.

**F3042, an operator's response from 0.5.0 stays unencrypted.** A finished record holds no public key of its payer, and not its key's text, so the migration has nothing to encrypt for.
Its fingerprint would serve, since only the payer can work that out again, if the record then kept only a hash of it. But a question carries no request, so it would lose the receipt. It also needs a variant that 0.6.0 cannot read, and a scan of every result.
[A prototype](sealing-old-responses.patch) did that for results of format 2, on SQLite. The backup no longer held the receipt, a retry got it, and another body got 422. It was not kept:

- An edge of 0.6.0, which shares format 3, answered that key with 503.
- `migrate` took 30 s for 300,000 results, against 0.4 s, unoptimised on a busy machine. A day at 10,000 payments a second has 864 million. A filter in the store would cut that.
- By its code, a question that has no pinned request gets 410 `withheld`, where it got the receipt.

It belongs in the next change of format, which shuts 0.6.0 out anyway.
Dropping the response loses stored data. So it stays readable until it expires, one retention after the upgrade at most.

**F3043, a snapshot of the whole machine.** Only a phone has seen the lost commits. Its reading could declare the loss, if an edge had signed it together with the store's identity.
Released phones take a reading only as two numbers for each shard, and replace one only by larger numbers, so a signature fits nowhere in it. And a new payment carries only the new edge's reading.
It needs a new header, a new form of handle, and a phone that presents its last reading unasked. It would then help only if that phone came before the first retry.

**F3044, two old disks.** The watermark shows any rollback of over half a second. Within that, etcd and all three disks hold just what they would if the payment had never come.

| Way | Why not |
| --- | --- |
| A faster watermark | A snapshot, a commit and the power cut fit into any period. |
| Declare a loss whenever both holders have restarted while the third was away | The guard cannot tell that from one old disk or none, which must need no operator. |
| Recognise a restored folder by its files' birth times | A snapshot of the blocks keeps them. A copy of files is older than the watermark already. |
| Tell etcd of each commit before it is confirmed | This alone closes the gap. The guard would have to pose as a second synchronous standby, and drop out while etcd is down. Patroni owns that setting. |

**F3045 and F3054, a clone under the same name, and a restart under a new one.** From within, a clone and a restart are the same bytes, so only the address tells them apart.
To judge by the IP address stops a server that restarts elsewhere under its name. To accept a known IP address lets in a clone at another site with the same private addresses.
An edge could ask the former address whether the original still commits. That sends the ledger's password to an address which someone else may have by then, and misses an original that is stopped or out of reach.
