# What does a Kotlin app need to get through a whole ride?

The measure is `crates/mobile/test.sh ride`: the example app, two phones and two edges on `city` links, with grpcio behind them.

## OkHttp's timeouts

They default to 10 s, and a tunnel has 40. A stream from the server would break, and a position would end as unknown and could then run late.

| Option | Verdict |
| --- | --- |
| Tell apps to raise them | The default is then the wrong one. |
| Stop their clocks while the client is offline | An app that asks for 3 s to show an error would wait for minutes, and 0.3.0 documents them as deadlines. |
| Read 10 s as 75 s in each call for the host | An app could never have 10 s. |
| **`install` raises 10 s to 75 s on the builder** | Chosen. A wrong guess costs only time, and setting it afterwards undoes it. It also reaches the client's other hosts. |

The TCP handshake that asks an app's socket factory used the read timeout. It now takes the shorter of that and the connect timeout.

## The order of latest values

Each enqueued call gets a thread, so two fixes can reach an interceptor in either order, and the older would then be the last word.

| Where the order is fixed | Verdict |
| --- | --- |
| When the library gets the request | After a tunnel, all threads that waited for an edge race. |
| On entering the interceptor | Threads still race, for less long. |
| In an `EventListener.Factory`, which runs in `newCall` | An app's own listener replaces it. |
| In a tag that the app makes for each call | It works, but Wire has no tags, and Retrofit could not declare it on the method. |
| **By the dispatcher's list of running calls** | Chosen. A call first numbers those that were enqueued before it. At first the list was taken as it is, and that was wrong: executed calls stand first in it, so `enqueue` and then `execute` left the older value last (F733). |

## gRPC

Wire runs on an `OkHttpClient` as it is. No registry that CI reaches has its jars, so it was tried once, from its source at a898bbe7e on OkHttp 5.5:
all four kinds with and without gzip, 3 MB messages, statuses, deadlines and cancels gave the same results as over plain OkHttp. Reading it found
[F730](bugs/bug-F730-cancelled-stream-ended-whole.md).

grpc-java's "okhttp" transport has its own copy of OkHttp's framing, and runs no interceptor. So `GrpcChannel` puts its stubs on an `OkHttpClient`, and CI tests those.
It is a file to copy, so that the AAR needs no gRPC.

## What the ride showed

| Step | Seen, in debug builds on shared cores |
| --- | --- |
| A tunnel of 40 s with 160 fixes | At most two of the driver's reach the backend. All of the rider's arrive, in order, on the same stream, about a second after it. |
| A new network | Nothing is lost or opened again. |
| An edge is killed | New requests move at once. The rider's stream ends after 10.7 s, and the driver's quiet one after 18 to 19 s. |

The last is the largest gap left. What cannot be sent again waits 10 s for an edge that may only be paused, and a stream that sends nothing notices the silence later.
A payment gains by that wait, and a stream of positions does not.

## A second reading of the test of stacks

Its last two changes were read against the rules. A later call under an interceptor's fixed key and an expired token must get 403, also where the first was only
redirected, since a redirect is a stored result. With a drawn key each call is a purchase, so it must be paid, and two charges in one call or under one key still fail.
The 403 may come as an unknown outcome only where a 403 is expected. Neither change loosens a check of safety.
