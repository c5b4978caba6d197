# The short way of a read

**Problem.** A tile cost an edge 0.75 of what it cost nginx, and the aim is 0.45. The profile was flat: the code runs cold, since a worker sleeps about once a request.
A hit passed through a `Request` with six boxed extensions, a boxed future, a copy of the entry's `HeaderMap`, a copy of that into a list of fields, and the learning encoder.
A miss added a task, a channel, three timers, and a library that made strings of its `cache-control`. Each rule scanned the fields for itself, some four times.

## The design

- **One seam.** A worker gives each HTTP/3 request to a `Handler`, within the connection's visit. What is left to do is a future that lies in the worker's slab. A tower service is one such handler.
- **One form.** A request is a list of fields over every protocol, and so is a response. TCP converts at its door, and then calls the same functions. So there is no slow way to fall back to, and no guard that one way could skip.
- **One pass** marks six kinds of field. A mark decides nothing, and is set by the test that its rule uses. Most requests have none.
- **An entry keeps its head encoded.** A hit adds `age` and `cache-status`, and reads none of the stored fields.
- **A fetch is a record** that the asking request polls. It moves to a task only if that request leaves, or is given a slow body. A body that came with its head becomes the entry, and a longer one is read into its block.
- **A head goes plainly** before a body 16 times as long, with its never-indexed marks.

| Option | Why not |
| --- | --- |
| A second path for plain GETs, which hands all else to the tower service | It is what the first prototype did. Routes, limits and the log would exist twice, or the commonest routes would miss it |
| A hand-written state machine for the whole read | An `async` block in the slab is the same record, and no longer to poll |
| A timer wheel of the worker's own for fetches | All of tokio is 10 µs in 400, and its timers are a small part of that |

A seeded test sends 1,500 varied requests to three like edges, over HTTP/3, HTTP/2 and HTTP/1.1. It compares each answer and each forwarded request.
