# How does an app stream a request, and where does it go when no edge answers?

## Streams

The bindings took a request's body whole, so a ride's positions were separate requests, and gRPC was left to OkHttp and TCP.

| Option | Why not |
| --- | --- |
| The app implements a callback that Rust pulls from | Rust would call into the app's language from the network's thread, which Python must never have. |
| `write` queues without a bound | A tunnel would fill the phone's memory with stale positions. |
| **`write` waits for one free slot** | Chosen. Flow control reaches the app, and a cancelled write has taken all of its bytes or none. |

Only `finish` ends the body. A dropped writer is an error for the request, and so is a `finish` after `cancel`, which could otherwise win the race with the task's end.

OkHttp does not time reads while a duplex body is open, and stops the call timeout at the head. With the read timeout passed on as for other requests, a quiet rider's stream would end after 10 s.

Bodies over 8 MiB that are not duplex were still left to OkHttp. That is superseded by [okhttp-uploads.md](okhttp-uploads.md).

## The fallback host

| Option | Why not |
| --- | --- |
| Fall back when a request fails as not processed | Requests now wait through tunnels, so each would first wait for its whole deadline. |
| Fall back as soon as the client is offline, and fail if that host does | In a real tunnel the request would fail at once, where without a fallback it waits. |
| **Fall back when offline, and return to the edges if nothing has left** | Chosen. |

A client with pins falls back only to a host with pins ([F522](bugs/bug-F522-fallback-past-the-pins.md)).

An idle client is never offline, so each request would have to find the silence anew. One wait for an edge therefore goes on after its callers have left.

`install` takes one host and not a filter, since one fallback for several hosts would answer for the wrong one. It leaves the timeouts alone: OkHttp's
default of 10 s cannot be told from an app's choice of it. That is superseded by [whole-ride.md](whole-ride.md).
