# One seeded simulation of the whole system

## The problem

Every outside test of 0.4.0 and 0.5.0 found new bugs, most of them where two features or two faults meet. No test of ours could search there.
The tests in [virtual time](virtual-time.md) have real threads, so no seed repeats an order. The lab's client tests repeat, but their edge is a stand-in. The ledger's model has no HTTP.

## Time and randomness

| Option | For | Against |
| --- | --- | --- |
| Pass a clock to the 140 places that read one | No unsafe code | It edits every crate, misses libraries (the token's `exp`, `date`, rate limits, rustls), and the next reading bypasses it. |
| tokio's paused clock | It exists | Only tokio's own `Instant` follows it, and each runtime has its own. |
| **Replace `clock_gettime` and `getrandom` in the simulation's process** | No product file changes. Each machine can have its own wrong clock. | About 170 lines of unsafe code, for 64-bit Linux alone. |

## Processes

A kill or a pause must take in every task that an edge has spawned. Stable tokio cannot say which edge a task belongs to, so each process is a runtime of its own.

- **turmoil** does the same, but steps every host at every tick, and needs its own socket types in the product. We did not try it. Its way costs 60,000 ticks for each host and minute, even in the minutes of calm that the checks of liveness need.
- **Chosen:** replace `epoll_wait` too. A runtime that would wait there has run out of work, and the timeout says when its next timer is due. The clock then jumps to the earliest. A wake-up from another process shows in the runtime's queue, with no system call.

Real Unix sockets deliver at once, so they repeat too. That is why the real take-over runs here, descriptors and all, with no seam of its own. Loopback UDP and TCP were ruled out by reasoning: the kernel may defer their delivery, and TCP has timers.
So the edge's TCP front runs on Unix sockets too, by replacing `socket`, `bind`, `connect` and `accept4`.

`spawn_blocking` starts a thread that waits at a gate until all else is idle. Holding it there longer is the slow disk, and `RLIMIT_FSIZE` is the full one.

Each seed has a process of its own, with address randomisation off, since tokio and some hash tables are seeded by counters and addresses.

The product's seam is `Config::on_network`. It costs the real path one indirect call for each batch of packets, and one more variant in a `match`. Neither was measured.

## Draws and checks

- A seed turns on only some kinds of request and of fault. With all of them at once, little gets far enough to go wrong in a new way.
- Faults at random moments seldom met an open write. With those, and with tiles read only after their write, 140 seeds missed the safeguard `OldEdgesWrites`. Half of the faults now strike where a write has just arrived, and tiles are read during a write too. It was then noticed within 30 seeds.
- The first check of a cached tile's age excused any call that might have joined a fetch, and noticed `Lifetime` in 1 seed of 95. The excuse was never needed. Without it the first seed notices.

The checker's own mistakes, each of which looked like a bug at first:

| It took for a bug | Why it is none |
| --- | --- |
| A read that had run got 401 `invalid` | A verdict is about one attempt. |
| An own key with a fresh token got `taken` | Without a handle, the credentials must be the same. |
| A payment reached the backend under two keys | The client draws again after a void. |
| A buyer got the receipt of a payment that another login had resumed with her handle | On a route with no `user`, the handle's holder stands for her. |
| A forged token passed | The forger's key was a slice of the same noise as the issuer's, and one seed drew the same slice. |
| A healthy h2c backend "closed the connection" | hyper's detection of the protocol answered in HTTP/1.1, it seems when the preface came in two parts. Naming the protocol ended it. |

## What it found

| Bug | Seeds | What |
| --- | --- | --- |
| F2200 | 1 of 200 | A response that an operator had given went to another login that had the handle. Pins have ended it. |
| [F2201](bugs/bug-F2201-taken-over-doubt-never-ends.md) | 1 of 100 | Nobody could end a doubt that had been taken over. |
| F2202 | 1 of 200 | An own key's error carried a handle that `resume` refused. |
| [F2203](bugs/bug-F2203-failed-redial-panics.md) | 1 of 200 | The client panicked when its dial to a new edge failed. |
| F2204 | 1 of 200 | A rider got the 409 of an attempt that another edge had voided, as `invalid`. |

## Ten old bugs, put back

They were picked by hand from those whose code still exists and runs here, so this is no estimate of all bugs. Each had 100 seeds.
Handlers that send their head first, and sources that end early, were added after reading F926, F1110 and F908, and before this run.

| Bug | Found | How, or why not |
| --- | --- | --- |
| F908: a short source was sent as whole | Yes | Only as a wrong kind of error, since HTTP/3 checks the length too. |
| F926: a write ended at its head | Yes | An old tile after an answered write. |
| F942: an expired token passed | Yes | A tile under that token. |
| F948: a handle ran under another login | Yes | Another user's receipt. Put back by taking out the ledger's `Pin`. |
| F972: a handle gave its receipt to another user | Yes | The same, by taking out `Owner`. |
| F1110: a name was freed at the head | Yes | An answered value ran after a newer one. |
| F929: a slow fetch replaced a newer response | No | Nothing checks that hits never go back, unless a write has passed that edge. |
| F953: a doubt ended as not processed | No | The client now remembers the doubt itself, so the app is told the truth. |
| F1050: an old edge dropped receipts after 60 s | No | No outage lasts that long. |
| F1126: a new payment took a dead stamp | No | Every payment of a run with a restore was excused for being lost. |

## Cost

A seed has a minute of faults and one or two of calm. Alone, seeds took 0.4 to 1 s each in the debug profile. On 32 cores that other work was using too, 650 took 110 s, and CI's 1,000 took 283 s. So 10,000 should take 30 to 50 minutes. They have not been run.

## What it does not replace

The lab's client tests stay, since they hold the client to limits of time that nothing checks here. So do the tests of exact deadlines on real SQLite.

## Seeds beyond CI's, before 0.6.0

CI runs seeds 0 to 1,119. Running further ones on 538281f2 found two things that no review had.

- **Seed 1256 (F2960).** A read's first attempt waited for a connection to a paused backend, and its hedge ran at another backend that was then cut off. The edge's history counted only first attempts, so it answered "not processed". Now a hedge that has left counts too, at the one place where a call ends. `a_read_that_ran_only_as_a_hedge_does_not_end_as_not_processed` failed before the fix.
- **Seed 2235.** Another user ran a handle, and a restore lost that record. The owner's retry was forwarded, which the rules allow only if the backup held the owner's own earlier claim. We inferred that from the rules, and did not look into the backup. Then the simulated operator settled it with the backend's recorded response, which was the other user's. No edge can know that, so it is now a [stated limit](../docs/concepts/limits.md#a-restored-ledger-does-not-know-who-paid-a-lost-key). The check was left as it is, so a seed with this story still fails.
