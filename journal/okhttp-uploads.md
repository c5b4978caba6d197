# How does an OkHttp body of any size go over Larkwire, with true progress?

The interceptor copied a body into memory before it sent a byte. So a body over 8 MiB was left to OkHttp and TCP, and the usual progress bar, a
`RequestBody` that counts its writes, showed 100% after 27 ms of a 25 s upload. A body of unknown length, which every unary call of Wire has, cost a thread.

| Option | Verdict |
| --- | --- |
| Keep the copy, and add a listener | Every existing progress bar stays wrong. |
| Write the body twice, once for its digest | A bar fills twice, and a one-shot body is lost. |
| Stream every body | A small write would lose its one-piece path, and a repeat could not be compared before it leaves. |
| **Hold 32 KiB, and stream from there on the call's own thread** | Chosen. The listener is there too, since a counter is ahead by what is in flight. |

These were reasoned, and only the last was built.

## Keeping a call to one write

[The rules](one-write.md) compare a repeat's bytes with the first write's. The first is now hashed as it leaves, and a repeat is held, up to 8 MiB, to be compared.
Past that, or if the first was cut short, a repeat must be the same object, as it had to be while OkHttp sent it. Anything with a key is held whole, as before.

The price: a counting body shows false progress in a repeat. And a body that throws after 32 KiB has taken the call's place, where before nothing had left.

## Traps

- `sink.use { ... }` closes the sink when the body throws. So only a normal return ends the request, and closing does not.
- A body may catch its sink's exception and return. The failure is kept, and thrown again.
- The library kept 256 KiB of a streamed body for a second attempt, and a body in memory had no such limit. An upload now keeps 8 MiB, so a drain fails no more photos than it did.
- Okio's `HashingSink` throws a `NullPointerException` on a write of no bytes. gRPC's test of 3 MB found that.

A body is now first asked for its bytes once there is an edge, as OkHttp asks once it has a connection. So the thread, its minute of waiting and the refusal of
[F265](bugs/bug-F265-retried-upload-lost-its-start.md) are gone. A body of unknown length still has a stand-in, which keeps a copy of up to 8 MiB for a retry.
At first it let a body that was cut short write itself again, as OkHttp does. That was wrong: [F758](bugs/bug-F758-retried-upload-sent-its-rest.md).
At worst an upload so holds 16 MiB, and 300 MB pass through a heap of 256.
