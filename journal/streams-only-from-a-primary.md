# A member streams only from a primary

Patroni turns every standby to the holder of the key, before the guard has judged that one's disk. In [F1163](bugs/bug-F1163-foreign-candidate-overwrote-wal.md) the stream overwrote confirmed commits.
The options that were not taken were judged from PostgreSQL's behaviour and Patroni's source, and only the first was built.

| Option | Verdict |
| --- | --- |
| The guard looks at the source, and opens or closes the gate | It is always late: the source can come back with another disk between two looks |
| A foreign folder starts with an `hba_file` that rejects replication | Patroni reads its own timeline over such a connection, and without it stays out of the race. An upgrade's winner would keep the file until its next start |
| It starts with no WAL senders, or no slots | A standby needs as many senders as its primary, and the winner would need a restart |
| The gate's service has `target_session_attrs=primary` | Taken. libpq checks it on the very connection that streams, whoever opened the gate. An election marks a folder as native before its promotion |

Two things had rested on a stream from a candidate. Both now fetch, which checks the source's origin in the statement that reads each piece.

- A node with room caught up with a full candidate, and was then given the key. It now gets the key first, and fetches.
- A standby that takes no connections without more WAL got that from the candidate, and could then vote. `launch.py` fetches it.

The explorer had taken PostgreSQL to refuse a diverged source. It now overwrites a standby's WAL with any of the same timeline's number, and finds a loss if standbys are allowed as sources.

**Limits.** A standby is protected once it runs this guard. A primary that is started on a foreign disk without `larkwire-postgres`, at an address that running standbys follow, passes for a source.
