# A claim ends by what is known

**Problem.** Several places turned "not known" into an answer. A gateway's 502 became a result (F947), a reset proved that nothing was read (F950), a missing gRPC status
was a success (F952), and a takeover that could not send called a doubt not processed (F953). And the edge trusted a claim of any age (F956), yet dropped a result that it had seen (F957).

**The rule.** `payments::trip` sorts each attempt into not run, answered or unknown, and each has one ending. `payments::receipt` sees an answer into the ledger.

| Choice | The other way, and why not |
| --- | --- |
| The claim is read again once the connection is open | Before the call is too early, since a queue, a handshake or the pause itself may follow |
| Only the edge checks | `--dead-edge` could look for the process. But IDs are reused, and another machine's cannot be seen |
| A late result takes a fresh claim | A plain write could overwrite a retry's row, or land on a shard that the slot has left |
| A result's write is repeated until its outcome is heard | The driver's own retry tells nobody, and an edge that was cut off is just the one that gets freed |
| A listed 502 or 504 still frees the key | It is the operator's statement about that backend, and the status is no evidence against it |
| New facts go at a record's end | A new format would stop a fleet for one flag. 0.4.0 ignores what follows its last field |

None of the other ways was built.
