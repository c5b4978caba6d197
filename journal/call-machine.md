# One machine decides whether a request is sent again

**The problem.** The client's `Call` had 26 fields, with methods in seven files. It worked out "may it have run?" from its own past, the app's handle, the retry policy and the attempts that it had left open. An attempt that was left open was first reported as not processed, and a second type corrected that later. Its answer was judged by rules of its own. Only tests over emulated links could reach any of this, a few orders of events at a time.

**The design.** `call/machine` takes an event and gives an action: send, wait or finish. It has no I/O, no clock and no dice. What can change without its doing comes with each event: the time, whether the body can be sent again, whether another call has the handle, and the retry budget.

## What owns "may it have run?"

| Option | Why not |
| --- | --- |
| A flag that is set once | An attempt that was left open can still be refused with proof, and then the payment has not run. The old code needed a third state for that, which could be taken back. |
| A list with each attempt's state | Any code could write "refused" into the wrong row, or forget a row that was dropped. |
| **A count, and a token for each attempt** | Chosen. The count falls only when a token is handed back, and a token cannot be copied. An attempt that is dropped, cancelled, or ends with no proof loses its token. So forgetting something errs towards unknown. |

Early data and a delivered response each take a token and drop it.

## What changed for an app

The aim was no change, and all of the client's tests passed as they were. One rule for all attempts did change these:

- Once every attempt that was left open has been refused with proof, a payment may take a new stamp or key again. Before, that proof counted only when the call had given up.
- The proof counts for a read and a write too.
- An open attempt whose own key is turned away now ends the call as unknown, as the latest attempt's always did. Before, a reset of that attempt could leave it as not processed.
- `prepare` spends nothing from the retry budget, like the payment that follows it.

## The search

`machine/tests.rs` runs the machine beside a world that knows what became of each attempt. Each open attempt can end in 22 ways at any moment. Between any two events the body can end or be lost, another call can take the handle, the budget can run out and the deadline can come near. With up to three attempts, 11 kinds of call have 3.4 million states and 21 million steps.

The checks go both ways. No attempt leaves that could run twice, and "not processed" is never wrong. But also a success is delivered at once, a first lost connection is retried, and "unknown" is given only if something may have run.

It does not cover the code that turns a link's errors into events, which the tests over links and the simulation do.

## Options and records

A request's extensions are read once, into `Options`. What its stream needs travels as one `Controls` argument on both wires. Only `NoIndexing` and `HeaderList` stay with the head, since they say how it is encoded.

Each attempt is noted where the machine is told of it. The record ends in a guard that `send` makes before anything can fail, and that moves into the response's body. So a request that is dropped at any point has a record. `Meter` is now a view of it.

Records reach an app through a queue and not a callback. A callback would run on the network's thread, and in Python it could run while the interpreter exits.

## What it cost

It saved no lines: the deciding part and its driver are longer than what they replace, by the types of the events and actions.

`bench/phone.py` ran 40 phones of the `food_delivery` workload on `city`. The builds also differ by other changes of the same day, so none of this is the machine's cost alone.

| Build | CPU for a request, µs | Thousands of instructions |
| --- | --- | --- |
| Before all of that day's changes | 1,202, 1,202, 1,217 | 469, 470, 470 |
| Shortly before the machine | | 602 |
| Two soon after it | | 618, 620 |
| With records, modes and all the rest | 1,163, 1,217, 1,202 | 552, 570, 581 |

So the time is the same, and the machine with its records may add up to 3% of instructions. The rise from 470 to 602 came before it, and was not traced.

## A change that was not meant

With one rule for all attempts, a redirect that came late was handed to the app while a later attempt of the payment could be running. The old code had kept it back. Reading the change found that, and the search did not, since it had no check for it. It has one now.
