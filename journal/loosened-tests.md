# Loosened tests, and an audit that could not fail

**Problem.** Six tests had been loosened after a failure. [The audit](audit.md) passed 0.2.0, which could charge twice in plain use, and its rules of time did not decide its exit code.

All runs below shared 32 cores with other work, at load averages of 30 to 150.

## The tests

| Test | It had become | Now | Seen |
| --- | --- | --- | --- |
| The audit's `steady` | Routes with `backend_reads_body_first` | Default routes. The other form is a scene of its own | No doubt and no failure in three runs, nor in one of 0.2.0 |
| The audit's `crowd` | 200 phones, and no scene passed 3,000 open requests | 300 phones, and no cap | No order outlived the harness |
| `test_nginx.py` | curl was run again without limit | One run, of a curl on ngtcp2 | See below |
| `test_ngtcp2.py` | Up to ten runs | One run | The edge no longer updates keys at a random packet, which was the reason |
| `test_chromium.py` | The best of four bursts | The median of all bursts, and the later checks too | 100 of 100 pass. With the table of 4 KiB and 100 blocked streams that the edge had then, 10 of 50 fail |
| `suspension` | Limits of 10 s | 4 s | 200 of 200 pass, 20 at a time |

`steady` can still fail by a race that no edge can avoid: a backend that closes its port resets the connections that it has not accepted, and that looks like a crash after acting.

**curl.** Debian 13's 8.14 is built on OpenSSL's QUIC. Of 2,000 requests to each server it hung in 4 behind nginx and in 10 behind the edge, and each of those traces shows its encoder stream
marked as blocked during the handshake. No server can decode a block whose inserts never leave. curl 8.23 on ngtcp2 hung in none of 4,000, so the test uses that.
It reports trailers apart from the body, so they are now compared in every case, and over HTTP/2 too. The edge could spare the older curl only by letting no other client's streams block.

## The audit

Rules of time now fail it. It used to play all scenes at once and starve them. Now they take turns, and it records how long every process waits for a CPU.

Twelve scenes and four rules are new. This is what the aimed ones found in c16994b, with that commit's edge, client and cluster:

| Scene | Violations |
| --- | --- |
| `redirects` | 560 of `payments_once` |
| `hosts` | 784 of `payments_once`, and 5,083 requests reached another host |
| `edits` | 253 confirmed writes were undone by an earlier one |
| `cuts` | 61 payments were called completed whose handlers had not finished |
| `early` | 8 uploads were cut behind a success |
| `tenants` | 192 responses went to another caller or operation |
| `exports` | 80 of `payments_once` |
| `own-keys-expire` | 564 of `payments_once` |
| `restore` | 143 of `payments_once` |
| `shard-restore` | 66 of `payments_once` |
| `shard-laggard` | 122 of `payments_once` |

`payments_once` counts a payment and its key apart, so those are about half as many payments. With today's code and client, these scenes broke none of those rules.

Two rules of time broke in today's code, once each, and the waits for a CPU were at most 0.25 s:

- A healthy backend was ejected for failing more than its peers. All three failed at random, and it was compared with the luckiest over a few requests.
- A tile ended 31.8 s into a silence. We first took it for a quiet stream, and changed the rule to suit. But its sibling ended at 30.0 s, so the silence had been noticed at once, and the rule was put back.
  Its fourth attempt seems to have left after the silence began, with a limit of its own.

A later run of 24 scenes, at a load average of up to 147, broke no rule of correctness. It failed by `deadlines`: 290 of 354,440 requests were up to 3.3 s late, all in `crowd` and `pressure`.
In each of them the phones had waited for a CPU for at least half of that time, so the machine was the cause. [The release's runs](release-0.3.0.md) came later.

**The audit's own mistakes.** The upgrade scenes had not worked since handles changed their format: phones of 0.1.0 panicked on the new ones, which nothing reported. They also needed the changelog's `ignored_headers`.
The first `doubts_have_causes` took the run after an operator's settlement for the one in doubt. The first `deadlines` for `pressure` gave the 2 s after waking only to requests that had begun before it,
where the client gives them to the whole connection.

**SIGHUP.** A scene was once cut short when the shell that had started it exited. A paused child in the audit's session dies that way, and one in a session of its own does not, so each now has one.

## Left out

One clock and one page cache; TLS backends, third-party clients, bindings and zones; faults at chosen steps of a payment; a deposed primary that wakes. CI does not run the audit.

## The simulation's last look at a certificate

Seed 777 failed its last check, that every edge shows the newest certificate. The edge had three workers and a budget of 4 MiB, and the connections of the last round of requests still filled it. So it refused the visitor, as the manual says that it does. The check was wrong to ask for a place there. It now accepts one failed visit only if the edge has itself counted a refusal for want of memory. It then waits until those connections must make way, and the second visit has to show the certificate. Seeds, faults and budgets are unchanged.

A reviewer found that looser for admission: the counter also counts what QUIC ignores, and says nothing of memory. The refusal is now excused only if, just before the visit, one worker had reserved over half of its budget, and the edge held no more than its open connections are charged. Such a run, and one other in four, then turns the phones off and waits until every edge's account is zero. That wait makes a run half as long again. Its first limit was 330 s, and seed 765 failed it: we had forgotten that an idle HTTP/2 connection gets 10 s to heed GOAWAY and 80 s to close. The limit is now the sum of the three.

**There was no leak.** Seed 777 passes both checks, and so did seeds 0 to 99 with the wait in every run. Its tiles that were refused 72 s into the calm had been asked for at the storm's end, by a phone with no UDP, at edges of 4 MiB. By our arithmetic, which we did not trace: a TCP request is charged 48 KiB, and a connection's bulk part is an eighth of the free memory. With three TCP connections at a worker of 1.3 MiB, that holds one tile at most.

## The tests of a ration

The change from shares to a window replaced four tests with two that a reviewer found less strict. They now cover interactive reads and bulk writes as well as rides, reads that have no time to wait, and an unmarked burst at a phone that has seen none before. Each runs under `larkwire-shedding: 25` too. The old bound for an unmarked burst, under 35 of 100, is back for an edge that sheds bulk. Where the edge answers the scout, the whole burst follows by design, so there the bound is four before the first answer.
