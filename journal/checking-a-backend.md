# Testing a backend against the settling contract

**The problem.** A void is only as true as the backend's two statements. A handler that skips its insert shows at its first success. But settling in one statement passes every test that sends one request after another, and in the design's trial it made a quarter of the voids false.

| Option | Verdict |
| --- | --- |
| A library for each language | It helps only those languages, and proves nothing of a handler that forgets to call it. |
| Reading the backend's database | It needs credentials and a schema, and misses the handler's own logic. |
| Races with delays drawn evenly over the payment's time | Not built. The window between an insert and its commit can be a millisecond of a payment that takes seconds. |
| **Races that home in on the insert** | Chosen. |

**How it aims.** If settling wins a race, the next question is sent later, and if the handler wins, sooner. The step halves when the winner changes, and grows while it does not. The winner changes at the handler's insert, which is where the window opens. One race in five is aimed anywhere after that. Connections are opened beforehand, and the delay is a thread's sleep, since the runtime's timers count whole milliseconds. If either side wins under one race in 20, the check says that it has shown nothing.

**What it finds.** These are races of 300 in which an attempt both ran and was voided, in three runs each. The backend was `examples/settling/tests/flawed.py`, on PostgreSQL on the same machine. The machine was heavily loaded, which may widen the window. A run took 3 to 5 s.

| Mistake | Races that showed it |
| --- | --- |
| The two statements are merged | 83, 88, 101 |
| The same, with an insert 30 ms into the handler | 70, 71, 58 |
| The handler selects before it inserts | 61, 97, 67 |
| Settling selects before it voids | 79, 106, 107 |

**Other choices.** It pays nothing without `--make-real-payments`, since a printed warning comes too late. It runs no race once a simple rule has failed: they would all be lost, cost payments and point to the wrong cause. A 404 counts as lookup only if a known payment is found at the same path, or a mistyped path would pass.

**What it cannot see.** It has only responses. A handler that charges, then inserts, and answers 409 looks like one that did nothing. The examples' tests count the charges themselves.
