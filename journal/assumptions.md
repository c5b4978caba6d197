# Why each assumption is needed

Some of the bugs that were listed for 0.3.0 asked for what no system can do: in each, two histories look alike and need different answers.
They stand once as [the assumptions](../docs/concepts/guarantees.md#assumptions). What each one hides is a listed bug too.

| Assumption | Why |
| --- | --- |
| A ledger or a running edge is not forked or rolled back unannounced. | Two equal copies that never talk give equal answers. |
| What operators state is true. | "Charged, and said that it failed" has the same bytes as "failed". |
| One purchase has one key, and it reaches Larkwire. | Two keys look like two purchases. |
| A backend reads or declines a body in time, and frames its response. | "Never reads" looks like "has yet to read", and a bare close looks like a crash. |
| A failure after sending means "unknown". | A lost request looks like a lost answer. |
| Protocols and memory have floors. | TCP has one order, QPACK spells out a new value, and bounded memory refuses something. |

## Bugs that no change can wholly fix

| Bug | Proof | What could still be done |
| --- | --- | --- |
| F1165, a rollback with no witness | From one backup, a key is paid and then the store and every witness go back. Or the machine is off, and the first attempt never arrives. The edge reads the same bytes and gets the same retry, which it must refuse in the first and run in the second. To refuse both stops undated keys after every stop. | Witnesses could be kept on more machines. |
| J105, two old disks | A shard that pays with one of three nodes away confirms a commit that only two hold. If those two are put back, all three hold what they would had it never happened. To wait in one case is to wait after every power cut. | Where etcd's majority is on other disks, it could hear of each commit before the answer. That was not built. |
| F1270, an unframed response | One backend sends `ok` and closes. Another crashes after the first two bytes of a longer answer, and its kernel closes. The edge gets the same bytes and the same FIN, so to confirm the first is to confirm the second. | Nothing, for a body that does not mark its own end. |
| F1271, an answer with the body unread | One handler answers and never reads. Another answers, and reads and charges after any time that the edge may choose. Until then both send the same frames. If the edge confirms and stops sending, the second never charges. | Nothing, unless the backend resets its stream. |
| F1273, a claim that never left | The ledger and the backend share no commit, so the edge writes to one first. If it forwards first, a crash lets the key run twice. If it claims first, a crash just before the send and one just after it leave the same ledger. | The window could leave out the dial, which is where the case strikes. |
| F1275, interleaved heads | A head can be served only when it is whole. A peer may send all but the last byte of more heads than any bound holds. The edge must then drop one, or wait for good. | The bound could be higher. |
| F1282 and F1284, probes after an outage | A peer that only waits learns nothing until the next probe. If the gaps double, the one that spans an outage's end can be as long as the outage. So no sender both backs off and recovers in 1.5 s. | Either could be fixed, by widening the other. |
| F1283, connections with no request | Until one asks for something, a flood and a crowd of slow clients have sent the same bytes. A full edge must refuse the newcomer or close one of them, and either may be a real client. | Room could be shared by address, against a flood from few. |

Two that the assumptions also covered have no such proof:

- **F1272, a large response while the ledger stalls.** The edge could hold back its end until the ledger has recorded it, as it does a short one.
- **F1274, a new address over TCP.** The edge is alive and knows the outcome. The protocol only lacks a way to ask for it on a new connection.
