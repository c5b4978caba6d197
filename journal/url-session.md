# A URLProtocol

## The problem

An iOS app had to rewrite every call. `URLProtocol` is the one place where `URLSession` lets another transport in. Only Linux's Foundation (6.0.3) could be
run, and its source was read for each point below. Nothing has met Apple's. Branches that differ are `if`s wherever the API is the same, so that both are compiled.

## What Linux's Foundation does, and what follows

| It does this | So |
| --- | --- |
| After a 401 with `Basic`, it sends the request again through curl, or never finishes | That header is hidden from it. A payment would have left as a plain POST |
| `suspend` calls `stopLoading`, and `resume` calls `startLoading` again | A task has one exchange, whose news is held while it is suspended. At first a second start failed or sent a read again, which doubled bodies |
| A completion handler gets only the last `didLoad` | A body is handed over whole, unless it is a declared stream that a delegate reads |
| An upload task's body is not in its request | It is refused. It would have been sent empty |
| A download task and `wasRedirectedTo` crash | The first is refused, and redirects are followed inside the protocol |
| Copying a request drops its protocol properties | See below |

## Choices

- **Where the handle is.** We first kept it in a protocol property, so that no logger would print it, with a header to show its loss. The test found it lost on
  every copy. A library that rebuilds a request would lose it on any system. It is a header now.
- **Which session a request is from.** A protocol is not told. One table by host would mix the cookies of two sessions, and Linux does not merge
  `httpAdditionalHeaders` into the request, so no marker header works. Each `install` therefore makes a class, by nesting a generic one.
- **A payment's redirect goes to the app,** as in OkHttp. A follow-up that failed would read as the payment's failure. A plain write's follow-up can fail only as unknown.
- **gzip is unpacked in Rust.** `URLSession` apps get it unasked, and a protocol's bytes are passed on as they are. Asking for no coding would cost JSON its compression.
- **A body's stream is read on a queue.** We first polled `hasBytesAvailable`, so that a cancel could free everything. That adds up to 16 ms to a message and wakes an idle
  phone. We also blamed it for a hang, wrongly: the test's backend could not take an empty body. On Linux polling would not help either: a file's stream always claims to have bytes. There a cancel interrupts the read with a signal.

## Reading what Foundation keeps private

The outside test of the bindings found four bugs with one cause: the protocol guessed what only its task knows. It took the session's settings from the
configuration that `install` saw, spoke from any thread, called delegates off their queue, and took a session's delegate for the reader of every task.

| Option | Result |
| --- | --- |
| Copy the configuration in `install` | Settings made after `install` are lost, and a copy's session still sends the first one's token |
| Have `install` make the session | Every app must change, a library that makes its own session cannot be used, and `session.configuration` still leaks the class into other sessions |
| A lock of our own around the client | Foundation's own writes to its table of tasks do not take it |
| Ask the task | Chosen. `TaskContext.swift` has all of it: `Mirror` on Linux, and the key `session` on Apple's systems, which we have not run |

A later Foundation may hide any of these. Then nothing is guessed. With no session or queue, a request goes to the system, or is refused if it is a payment or has pins.
With no known reader, a body comes whole.

Linux chooses a protocol before it has the task. So the protocol itself hands on to the next class what it would have declined.

Speaking on Foundation's queue brings one fault of the stock session with it. In 6.0, `cancel()` waits for that queue, so cancelling `data(for:)` just as it completes can
deadlock. Foundation mended that in its commit c5022dea. Before, the same race crashed.

## Another host's redirect to one of ours

Linux's own protocol follows a redirect without asking any protocol again, so a login service could lead a pinned app to an unpinned server.

| Option | Result |
| --- | --- |
| Put a delegate of ours on the task | Foundation stops the process if a delegate is set after `resume`, and a protocol sees no task before that |
| Refuse every other host in a session with pins | Safe, but maps and logins stop working |
| Have an inner session send one request at a time, with no redirects, cookies or passwords | Chosen. `Exchange` already follows all three, so `SystemLeg` only gives it a head and a body |

We first made an inner session for each request, and Foundation aborted the process on releasing one. They are shared now.

This is done only on Linux, and only for a client with pins or roots. A protocol cannot carry an upload or download task there, so those are refused.
