# F51: small compressed payments took the edge far past its budget

The payments tester found it. 600 requests of 8 KiB took four times the budget, and stopped others' payments.

**Cause.** Each digest got a thread of its own at once, with memory that nobody counted.

**Fix.** Digests run in lanes: at most one a worker, and as many as fit in a tenth of the budget. Connections take turns, and
a request that is cancelled leaves the queue. A payment's task now holds a charge of its own, as it outlives a cancelled
request.

**Cost.** Large and compressed payments wait for a lane. There is always one, which can hold up to 40 MiB by estimate, so a
budget under 400 MiB can be passed by that much. Speed was not measured.

**Test.** `payment_memory`, which peaked at 455 MB on a budget of 64 MiB before.
