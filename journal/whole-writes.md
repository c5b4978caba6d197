# A write reaches its backend whole

This replaces [early-responses.md](early-responses.md).

**Problem.** Four bugs lost an upload behind a success, and each had outlived at least one fix.

| Bug | How the upload was lost |
| --- | --- |
| [F108](bugs/bug-F108-late-body-goes-chunked.md) | A long body with no length went in chunks, and Django read none of it |
| [F212](bugs/bug-F212-early-answer.md) | The app closed an early 200, and the edge reset a backend that read 8 s later |
| [F363](bugs/bug-F363-closed-202-of-another-server.md) | The same, with no edge |
| [F460](bugs/bug-F460-close-cut-an-answered-upload.md) | The app kept an early 201 unread and closed its client, while the edge still held the upload's end |

The fixes guessed. The edge guessed from a body's type whether to wait for it, and from a response's status and length whether a close meant
"stop" or "thank you". That had become a table of four grace times, a mark inside bodies, and two calls that an app had to know of. No guess can be
right, since a live stream and a slow upload send the same bytes. So does a backend that has yet to read, beside one that streams until it is cancelled.

**Decision.** The party that knows says so. A stream is declared, and everything else is whole.

| Rule | Where |
| --- | --- |
| The edge takes the whole body first, and sends a length | `proxy/body.rs`, `spool/` |
| A success waits until the body has been written, and the response is read meanwhile | `backend/early.rs` |
| A write outlasts its phone | `backend/unattended.rs` |
| With any other server, the client reads a success to its end | `client/success.rs` |

F108's entry lists what a spool breaks: live uploads, echoes, and a client's time limit before a slow backend. The first two now declare a stream.
The third stays. A client has sent everything before a slow backend begins, so its wait for the head must cover the backend's reading, as behind nginx.

## Choices within the rules

| Question | Chosen | Why not otherwise |
| --- | --- | --- |
| How much stays in memory | Up to 256 KiB, but only while the worker is under 40% full | An earlier try charged bodies like requests, and 120 slow uploads made the edge refuse connections, which it does at 70%. A fixed 16 KiB, as in nginx, lets a full disk refuse ordinary payments |
| When the disk is charged | As it is written. A declared length is only checked | Otherwise a phone takes the budget by declaring lengths and sending nothing |
| A connection's share | As much as it leaves free, of bytes and of descriptors | A fixed share is too small for one upload or too large for a crowd. By address it would be [F372](bugs/bug-F369-to-F374-weakened-promises.md) again |
| The default budget | Half of what is free | A SQLite ledger may be on that disk |
| File calls | 32 at once on tokio's blocking threads, closes included | Those threads also look up backends' names, so a hung disk must not get them all |
| `body_timeout` after the phone leaves | From the later of its leaving and the body's end | Counted from the leaving alone, it cuts a long body that is still moving, against the first half of the rule |
| How a server announces the rules | A field on the response | A setting does not reach a client over TCP, and cannot differ by route |
| `accept: text/event-stream` | Declares nothing about the request's body | Some clients send it with every JSON POST, and F108 would return for them. The response's type first declared the stream, until [F488](bugs/bug-F488-event-stream-cancels-its-upload.md) |
| An HTTP/1.1 backend answers a success and closes in mid-body | The outcome is unknown | 0.3.0 took any close for declining, and so passed on the 202 of a backend that had crashed. Asking for `connection: close` was [not enough](bugs/bug-F489-crash-passes-for-declining.md) |
| A stream's response to an HTTP/1.1 client | Loses its length | Its last chunk then waits for the upload, which replaces the code that held back a last byte |
| A stream past `max_body` | Fails, if the setting is there | The flag is the phone's, and must not lift an operator's limit. With no setting a long gRPC call has none |

A payment's long response goes through the same spool when its phone has no room, which closes
[F422](bugs/bug-F422-dead-phone-stalls-its-backend.md). Each part that the phone has yet to begin is a file of its own, so an endless stream holds only its backlog.

## What it costs

- A backend sees the first byte of an upload only after the phone has sent the last, and cannot refuse it sooner.
- An undeclared stream that answers a POST runs for `body_timeout` after its close, where it ran for 5 s. Past 8 MiB the edge reads it at under 2 MB a second.
- With a server that is no edge, a write's response waits in the client's memory, and an undeclared one that never ends fails at the deadline.
- Trailers no longer reach an HTTP/1.1 backend, unless the request is a stream.

## Measurements

On four cores of a busy machine, with one worker of an optimised debug build and a `memory_budget` of 512 MiB. 100 phones sent 200 ride updates a second.
Beside them, 1,000 HTTP/1.1 connections each sent 400 kB over 18 s. Each row is one run, and no ride failed.

| Uploads | Rides' p50 / p99, ms | Uploads that got 200 / 503 | Most disk, MB | Most resident, MB |
| --- | --- | --- | --- | --- |
| None | 4.4 / 5.9 | | 0 | 26 |
| With room | 4.4 / 5.8 | 1,000 / 0 | 344 | 131 |
| With a `spool_budget` of 100 MB | 4.4 / 5.9 | 334 / 666 | 99 | 145 |
| On a disk of 40 MiB, which fills | 4.4 / 5.7 | 138 / 862 | all of it | 155 |

The disk was a tmpfs, so this shows a full disk and not a slow one.

Taking a body first costs a fast client time, since its two legs no longer overlap. These are seconds on loopback, on shared cores, against a release build of 0.3.0.
The edge's resident size peaked at 39 MB.

| Upload | 0.3.0 | Now |
| --- | --- | --- |
| 100 MB | 2.5, 0.6, 0.9 | 2.8, 1.2, 1.9 |
| 1,000 MiB | 16.6, 5.6, 7.2 | 16.1, 8.5, 10.6 |

## Wrong turns

- The client first waited for a success's end inside each attempt. A PUT marked as safe to repeat was then sent again after its success had begun, which is
  [F65](bugs/bug-F65-answered-write-runs-again.md). The wait now follows the attempts.
- It first waited for payments too, unless the response said `over`. A slow receipt from an edge of 0.3.0 then ended as unknown. A ledger's stamp already says
  that a payment is taken whole and never cancelled, so it counts as the announcement.
- That wait's deadline had no grace, so an answer that came during a suspension failed on waking.
- Following every upload showed that the watcher of an HTTP/3 delivery had never released its stream's slot.
