# One grid, lazy acknowledgements and fewer sends

**Problem.** QUIC and its UDP sends take a third of an edge's CPU. A study had gained 3% by putting all of a worker's bursts on one grid, and 5 to 6% with longer bursts and acknowledgements that are read late.

## Where the sends come from

For each request of the app `rides` on `city`, in virtual time. An answer is 33 packets out and 6 datagrams in.

| Send | Count | Packets in each |
| --- | --- | --- |
| Bursts of 16 ms on a steady link | 2.8 | 9.6 |
| Shorter bursts: first flights, probes and queues | 0.9 | 4 |
| Copies of small answers, of which three in four join the send before them | 0.7 | 1 |
| Bare acknowledgements | 0.6 | 1 |
| Trailing pings and other tiny copies | 0.4 | 1 |
| The handshake | 0.3 | 1.7 |
| Parity | 0.2 | 3.4 |
| Small answers | 0.2 | 1 |

The profile is flat. Beside copying, at 7%, no function takes over 3%.

## Each lever

One worker with a cache, and 400 phones on whole trips over `city`. Eleven edges ran side by side on a quiet 32-core machine, swapping cores, for three seeds. Each used a fifth of its core, at about 295 µs an answer.

| Lever, by itself | CPU, over the first edge's | Tile p99 |
| --- | --- | --- |
| None, a second time | 0.99, 1.01, 1.00 | |
| All bursts on a grid of 8 ms | 0.99, 1.00, 1.00 | +1% |
| Bare acknowledgements lie unread until the next burst | 0.98, 1.01, 0.99 | |
| Both | 1.00, 1.01, 1.00 | +1% |
| Long bursts on more links | 0.99, 1.00, 0.98 | |
| One acknowledgement in 16, from a backlog of two windows | 0.98, 1.00, 0.98 | +1% |
| Bursts of 24 ms | 0.96, 0.98, 0.96 | +2% |

**The grid gains nothing here.** It was meant to spare most of a worker's turns the first, cold send. But nearly half of all sends cannot wait for a tick, and about four of those fall in each turn of 2 ms. So each turn still has a first send.
The grid also failed the isolation test and that of policers. Reading acknowledgements late saves one cold touch of a connection, but the lists of sent packets and the streams are as cold either way.

Both are left out, and are in [studies/one-grid.patch](studies/one-grid.patch), which applies to e4967921. The lazy half needs the phone to mark its bare acknowledgements, which that patch does with the spin bit.

What counts is the number of sends: one fewer for each answer is worth about 4%.

## Longer bursts in a backlog

Bursts of 24 ms on any steady link would fail the isolation test, [as those of 20 ms did](long-bursts.md). While three windows wait, they pass it. These are from one run of three edges side by side, and two seeds in virtual time.

| Only in a backlog | CPU | Tile p99 on `city` | Screen p99 on `jittery` |
| --- | --- | --- | --- |
| Bursts of 24 ms | 0.98 | +1.5% | +5.5% |
| The same from two windows on, with one acknowledgement in 16 | 0.96 | +2.5% | +5% |

Small requests did not move. But ten phones on one link kept a long queue in 6 of 48 runs, against 1 of 48, and the second row has not been through the transport's tests. So this is not in the product yet.

[studies/backlog-bursts.patch](studies/backlog-bursts.patch) has it, with three untried switches: `LBMIN` keeps long bursts from slow flows, `LBJ` from jittery links, and `LBADD` leaves the target queue as it is.
The second row is `LB=0.024 ACKS=15 AFROM=2 AUNTIL=1.5`. Next, try those over 12 seeds of `ten_phones_share_a_link_fairly`.

**Wrong guess.** We took the study's gain for the grid's. Its grid also made bursts longer, which is the likelier cause.
