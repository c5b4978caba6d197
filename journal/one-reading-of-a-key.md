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
