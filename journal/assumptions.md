# Why each assumption is needed

Some of the bugs that were listed for 0.3.0 asked for what no system can do: in each, two histories look alike and need different answers.
They left the list, and stand once as [the assumptions](../docs/guarantees.md#assumptions). Nothing else was allowed to become one.

| Assumption | Why |
| --- | --- |
| A ledger or a running edge is not forked or rolled back unannounced. | Two equal copies that never talk give equal answers. |
| What operators state is true. | "Charged, and said that it failed" has the same bytes as "failed". |
| One purchase has one key, and it reaches Larkwire. | Two keys look like two purchases. |
| A backend reads or declines a body in time, and frames its response. | "Never reads" looks like "has yet to read", and a bare close looks like a crash. |
| A failure after sending means "unknown". | A lost request looks like a lost answer. |
| Protocols and memory have floors. | TCP has one order, QPACK spells out a new value, and bounded memory refuses something. |
