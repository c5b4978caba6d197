# A migration whose pause does not depend on the ledger's size (its live drain is replaced by [format 3](ledger-format-3.md))

## The problem

Edges of format 1 check the format only as they connect, so a higher number leaves them paying. Their rows hold only hashes, so none can be
given a new address. A day has up to 432 million of them.

## The fence

The tables that an old edge writes to go, and `settled` is only renamed. All stores are fenced before any gets a charter. So a store in format 1 beside
one that is open can only be a restored backup, and the command seats it as a loss.

| Before the fence | Result |
| --- | --- |
| Nothing | Every running payment becomes a doubt. |
| A trigger that fails new claims, as `spread` had | Not built. A claim fails its whole batch, and the results behind it wait 5 s for it to time out. |
| A trigger that drops new claims in silence | Chosen. Every release takes that for a lost race and tries again, while results commit. It lapses by itself if the command dies. |

An old edge that is connecting would add its tables and triggers again to the new schema. So `losses` and `shard` stay, empty or not.

## SQLite shards

Their rows are copied into the first file while the old edges pay, in the order of their addresses, with a mark of how far. After the fence only the
rest is left. The first file's own tables are read through a view. `ADD COLUMN` was avoided there, since it may check every row of a strict table.

## Ten million rows

`bench/ledger/migrate.py`, from 0.3.0, with records of 160 bytes and one client paying at an edge of each release. One run each, in the dev profile, on a machine
with a load of 60 to 100 on 20 cores. The pause is from the old edge's last payment to the new edge's first. Every confirmed payment was replayed.

| Store | Shards | The command, s | Pause, s | Longest gap between the old edge's payments before, s |
| --- | --- | --- | --- | --- |
| SQLite | 1 | 0.06 | 0.33 | 0.05 |
| SQLite | 3 | 149.7 | 0.43 | 0.24 |
| PostgreSQL | 1 | 0.21 | 0.21 | 0.06 |
| PostgreSQL | 3 | 1.74 | 0.47 | 1.04 |

This backend answers at once. A slower one adds the wait for running payments, up to 10 s.

## Old rows

An old row bars its key's text, unless it is of 0.3.0 and shows another host or user. 0.3.0 read at most eight such rows, so a user whose claim had changed could be missed among
others (F46). Now all are read, and an edge remembers a text whose many rows are all named by the host's claim.

Once a row has expired, its address alone shows no user, so it bars its text. On a per-user host that bars `1` for all users for good. A first version
let it bar only its own user there. That guessed that the host's claim had never changed, and a late retry under the new claim ran again. Only the operator knows. So
`migrate --per-user` is now that word, and a host that is declared with `ledger scope` gets the refusal. Keeping each row's fingerprint of its claim was not built, since
the rows of 0.1.0 and 0.2.0 have none. With the word, a payment that had no user still bars every user ([F506](bugs/bug-F506-guests-key-on-a-per-user-host.md)).

The rows of 0.1.0 and 0.2.0 do not say whether their keys were dated. So where those releases have run, every old row leaves its address.
