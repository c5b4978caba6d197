# A write's success waits for its end

A handler can begin its 200 and read the body later. If the edge cuts the exchange before then, the backend's server drops the
body. Node lost all 7,000 bytes of an upload over HTTP/2, and all 20,000 over HTTP/1.1, while the client had its 200.

| Option | Result |
| --- | --- |
| Trust the acknowledgements of an HTTP/1.1 backend's kernel, as 0.6.0 did | Wrong. Node had taken the body from its socket, and dropped it at the close. |
| Leave out `larkwire-upload: over`, as 0.6.0 did for HTTP/2 | It protects only Larkwire's client. A page takes `response.ok` for the result. |
| Never cut an exchange whose client has left | A response that never ends would hold its backend for ever. |
| Hold the success until its response ends | Chosen. It is the only sign that the handler is done, and every client is told in a status. |

The held bytes go to the spool, and leave half of it to uploads. `body_timeout` limits a stall and not the whole wait, since a
handler may write for long before it reads. Past 64 MiB, or with no room, the head goes on with no claim. Failing there would
refuse long exports that work today, so a third party can still be misled by a handler that writes so much before it reads.

The cost is that such a response no longer streams. The tests that relied on that now use an event stream or declare a stream.
The cost in CPU has not been measured. A short response is copied twice more.
