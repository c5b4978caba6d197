# What a client with two paths must beat

## The problem

[A prototype](studies/README.md) that copied urgent frames to a second path took the p99 of small requests to a fifth. But its baseline never left a dead first network,
and a real phone's system does. The lab had one link for each phone, so it could run neither that phone nor a multipath peer.

## Decisions

- **One link holds both networks.** The second's traces start at the first one's offset, since a pair was recorded together. Its losses and tunnels are its own.
- **The system's moves follow from the link alone:** 3 s of under 0.5 Mbit/s down or of an outage, and back after 3 good seconds. Judging by a transport's own
  traffic would give each transport other moves. A model chose those thresholds. A real system may be slower, so this baseline is a hard one.
- **The relay knows a network by its source address,** 127.0.0.2. Any client that can bind two sockets can use it.
- **A wrong guess:** the simulator's first handovers failed 1.2% of requests on `walk-in`, which looked like a fault in migration. It was the simulator's. Its edge holds one
  connection for a phone, and a hello that the faded network delivered seconds late took that one's place. With such hellos dropped, none fail.

## The baseline

Forty phones make whole trips in the tuning apps for 60 s, on real sockets and four cores of their own, with `city`'s delay and loss on both networks. A figure is the
median of seeds 61 to 63, with any worse run in brackets. No answer was wrong. Larkwire is a debug build with the client of 0.3.0, which gave up after a silence of 10 s.

    bench/run.sh --traces FOLDER --cases car3-trips,walk-out-trips --stacks larkwire,multipath --apps tuning --phones 40 --trip-seconds 60 --seed 61
    larkwire fleet --kind trips --link city --up-trace A.up --down-trace A.down --second-link='--link city --up-trace B.up --down-trace B.down' ...

| Pair | Stack | Small p99, ms | Tile p99, ms | Failed | MB | On the second network |
| --- | --- | --- | --- | --- | --- | --- |
| `car3` | Larkwire on the first alone | 9,388 (10,879) | 12,288 (16,196) | 0.26% (0.36) | 177 (182) | 0 |
| | Larkwire with handovers | 3,639 (4,841) | 7,881 (9,044) | 0 | 180 (188) | 7% (9) |
| | TQUIC, least round trip | 3,946 (4,837) | 6,386 (8,405) | 0 | 190 (202) | 47% (48) |
| | TQUIC, redundant | 3,869 (4,518) | 5,865 (7,389) | 0 (0.82) | 277 (284) | 51% |
| `walk-out` | Larkwire on the first alone | failed | failed | 10.5% (11.1) | 155 (162) | 0 |
| | Larkwire with handovers | 2,906 (3,602) | 6,156 (6,492) | 0 | 188 (204) | 28% (36) |
| | TQUIC, least round trip | 22,036 (27,181) | 21,414 (25,100) | 0 | 174 (188) | 43% (46) |
| | TQUIC, redundant | 27,181 (failed) | 24,691 (failed) | 0 (1.17) | 266 (293) | 47% (49) |

- The rows with handovers ran on the fleet's own links, and the others through the relay, whose traces start with the first packet.
- Following the system is already as good as TQUIC on `car3`, and far better on `walk-out`. So the handover is the baseline that counts, and its p99 is about the 3 s that it waits.
- Our TQUIC client always dials on the first network, and adds the second after the handshake. On whole trips that probably sets its p99. An app that dialled on the system's
  current network would do better, and has not been tried.
- TQUIC is barely tuned. In one run of 15 phones, least windows of 4, 32 and 100 packets and Copa all gave a small p99 of 8.0 to 8.2 s.
- Not measured: how long the second radio is awake, and the other four pairs on real sockets.
