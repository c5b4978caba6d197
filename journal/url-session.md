# A URLProtocol

## The problem

An iOS app had to rewrite every call. `URLProtocol` is the one place where `URLSession` lets another transport in. Only Linux's Foundation (6.0.3) could be
run, and its source was read for each point below. Nothing has met Apple's. Branches that differ are `if`s wherever the API is the same, so that both are compiled.

## What Linux's Foundation does, and what follows

| It does this | So |
| --- | --- |
| After a 401 with `Basic`, it sends the request again through curl, or never finishes | That header is hidden from it. A payment would have left as a plain POST |
| `suspend` calls `stopLoading`, and `resume` calls `startLoading` again | A second start fails, unless it is a read of which the app has nothing. A write would have run twice |
| A completion handler gets only the last `didLoad` | A body is handed over whole, unless it is a declared stream |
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
  phone. We also blamed it for a hang, wrongly: the test's backend could not take an empty body. A blocked read now keeps its thread after a cancel, until the app writes or closes.
