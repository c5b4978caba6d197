# A key has one reading

**Problem.** Edges and commands each had a list of where a key can be, and they differed (F946, F962, F971). The edge's also took a range that it
had cut short for empty (F943), and let a stranger's address speak before the key's own row (F945).

**The rule.** The key's own row answers first. After it come the rows that `format1::Places` lists, each range read to its end, on the shards that hold the slot.
Edges read in pages and stop at the first row that bars the key. Commands read all, since they show all.

An edge remembers a text whose many old rows are all strangers'. To skip that text's kept addresses too would be safe, but one edge would then
run a key that another, and `show`, call used. So it skips those only if the text has no old row left to expire.

## A handle and its user

On a per-user host, a handle that was resumed under another login ran again (F948). These were weighed by reading, and only the last was built.

| Option | Why not |
| --- | --- |
| Give drawn keys the shared address | A retry across the upgrade would miss its row, and run again |
| Put the user into the handle | The client does not know which claim names users, and stored handles and older phones would stay open |
| Try the handle's secret on every user's row of the text | Any number of users have `order-1` |
| Claim first, then look for the handle's row under another user | Chosen |

A drawn key's text has no other owner, so its range is the place to look. An own key's claim leaves a note at an address made of the text and the handle's secret.
The note only points to a row, so an attempt that was refused or freed binds nobody. It is written by the claim's winner, since two writers of one result would fail a batch on PostgreSQL.
The look follows the commit, because two open transactions do not see each other. Edges of 0.4.0 never read the notes.

## A handle proves its row

**Problem.** A query that tied its handle blocked an unpaid one (F1190), and one that did not let a paid one run again (F1263). Both got a receipt that might be another's (F1191). Rows of earlier releases have no notes (F1185).

**The rule.** A row is a handle's if its secret opens the row, or an attempt of it has matched the row's request. It hears only of such a row, and any such row keeps it from other users. The note of a match names the row's lock, so it says nothing of a later payment at that address.

A guest's second handle, asked about by the guest, and Ann's handle, asked about by Bob, look the same. So neither gets the receipt.

Trying the secret on every row was turned down above, since a key can have any number of users. It is the only way to a row without a note, so what was left to choose was when. Only the last was built.

| When a crowded key is searched | Why not |
| --- | --- |
| Always | Each `order-1` would read all others, for good |
| Up to some number of rows | A range that was cut proves no absence |
| If the handle has no reading | Earlier phones never have one, and a handle that a new edge stamped can pay at an old one |
| Once for each key, as with format 1 | Edges of 0.4.0 go on adding rows |
| If an earlier release has used the shard since the handle's stamp | Chosen |

Every batch already writes its sender's run, so this release marks its runs in their lowest 16 bits. `spread` leaves an unmarked run at a slot's new shard if the old one had any within the retention.
