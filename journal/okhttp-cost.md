# What does a call cost in Kotlin, beside plain OkHttp?

`crates/mobile/test.sh time kotlin` sends one request at a time to one edge on loopback: through the binding, through the interceptor, and through plain OkHttp 5.5
over HTTP/2, in turns. The worst gap was a small request through the interceptor, at six times plain OkHttp's CPU. On a phone that is battery, for each of a pan's 60 tiles.

Each wait was an async call of UniFFI inside `runBlocking`: five crossings of JNA, a hop to a spare thread, and that thread's attaching to the JVM and detaching.
A request had four such waits, a coroutine that watched for its cancel, and a crossing at each stage to ask whether GET is a read.

| Change | CPU of a small GET, in µs, with debug libraries on shared cores, one run |
| --- | --- |
| Waits that park the caller in the library, no wait to learn a connected edge, one watcher for all calls, and caches of those answers and of reflection | Interceptor: 1,360 to 343. These were not timed apart. |
| JNA keeps the waking threads attached | Binding: 496 to 343 |
| No second question about the system's proxy | It was in a fifth of the profile's samples, with the start of the request. Its gain was not timed apart. |

Release builds of cbce79b and d3abade6 on an idle machine, three runs of each in turn, in µs. Other changes to the client and the edge lie between the two.

| | Before | After | Plain OkHttp, after | CPU before, after and plain (medians) |
| --- | --- | --- | --- | --- |
| GET of 100 bytes | 1,087, 1,138, 1,440 | 473, 533, 560 | 367 to 424 | 1,343; 370; 256 |
| POST of 100 bytes | 1,239, 1,444, 1,512 | 522, 525, 586 | 428 to 455 | 1,570; 440; 220 |
| 1 MB down | 9,745, 15,875, 16,020 | 5,302, 8,694, 11,351 | 3,301 to 3,451 | 11,900; 5,200; 4,000 |
| 1 MB up | 14,861, 19,649, 21,690 | 8,910, 9,206, 9,916 | 6,769 to 7,660 | 7,000; 7,600; 3,400 |
| GET of 100 bytes by the binding's `send` | 566, 590, 720 | 462, 511, 517 | | 523; 330 |

The floor for a small GET is the Rust client's 277 to 323, and two wakes of a thread. An upload's CPU rose a little, since it now crosses in pieces.

**Left unexplained:** 1 MB down takes 2.6 to 3.4 ms from Rust, and 5 to 13 from Kotlin, where the binding's `send`, which crosses once, is as slow as the interceptor.
The two move together from run to run and share a connection, and their CPU does not move. So the guess is that connection's sending rate, and not the binding. It is still over 600 Mbit/s.
