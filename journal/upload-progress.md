# Upload progress

## The problem

An app counts the bytes that it has written. That showed 100% after 27 ms of an upload of 25 s, because the body was buffered whole.

## What is counted

| Wire | Count | Rejected |
| --- | --- | --- |
| HTTP/3 | The body so far, less all from the first byte that is not acknowledged. The connection's task works it out after each turn, for the requests that asked | A timer of 20 ms wakes an idle phone and paces a writer coarsely. An event from QUIC would cost every server too. A table of frame offsets would be exact midway, and gain a few bytes |
| HTTP/2 to an edge | What was written before two pings that have been answered | `SIOCOUTQ` is exact for the socket, but TLS and other streams lie between it and the body, and each system has its own call |
| Other TCP | What the connection has taken | gRPC servers close a connection that pings often, and HTTP/1.1 has no ping |

It is the furthest of all attempts. A bar that fell back would be truer after a failover, but two attempts can be open at once.
A success completes it, since a response can overtake the last acknowledgement.

On `clean`, over both wires, it is never ahead of what the server has read, nor 2 s behind (`crates/lab/tests/client/progress.rs`).

## Pacing a writer

OkHttp's apps see only their own writes, and QUIC's buffer takes 128 KiB beyond what is in flight. So a write to an upload waits until all but 16 KiB before it has *left*,
or all but half of what is in flight. A fixed window of *unacknowledged* bytes would cap a fast link or mislead on a slow one, and over TCP it would wait for pings.
