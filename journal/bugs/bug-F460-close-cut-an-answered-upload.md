# F460: `close()` cut an upload that an edge had answered

Closed by [whole writes](../whole-writes.md). What follows is from before that.

The fourth client tester found it. A backend answered at once with an empty 201. The app kept the response, `finish_uploads()` said Ok, and the backend got
122,834 of 6,291,456 bytes. It is fixed for responses with `content-length: 0`, and open for any other that the app leaves unread.
Two testers of the fix showed that this includes Node's empty response in chunks, and one showed that over TCP the client must also know the server for an edge.

**Cause.** The client follows such uploads only for other servers, since an edge ends its response after the upload. That helps only an app that reads to the end,
and an empty response gives it no reason to.

**Fix.** For an upload from memory, the client reads an edge's empty success to its end before it hands over the head.

**Cost.** That head comes only after the upload, as a 204's does. If the backend never reads the upload, as under Hypercorn, `send` now waits for `body_timeout`, past its own deadline, and ends as unknown. The last tester showed that, and it is listed with F398.

**Test.** `told_uploads::a_client_that_leaves_after_an_empty_success_loses_nothing_of_its_upload`.

## A wider fix, which was undone

The client followed the upload for every server, until it was acknowledged. That still lost the last 230 KB, which the edge held. So the HTTP/3 server also kept a received
body after its connection had closed. Its tester found four faults in ten minutes:

- Those bodies were charged to nobody. An edge with a budget of 64 MiB grew by 427 MiB.
- Over HTTP/2 each payment was followed by a ping. If the link then died, `larkwire request` printed a whole receipt and exited as unknown.
- The end was still lost if the response was dropped, if the edge was draining, or if the backend needed over 5 s more.

An acknowledgement is the wrong evidence: only the response's end shows that a backend has been sent everything. To wait for that, `close()` would have to read a
response that the app holds, and that may never end. `AfterUpload` asks the edge for a mark instead, and the bindings always do.

## Pings in series

The same tester saw `finish_uploads()` wait 75 s and then fail, after 400 whole uploads over HTTP/2. Each waited for a ping of its own, and h2 lets one be out at a time.
That was so for other servers before, too. Now a ping serves all who were waiting when it left. The test is `http2::uploads_share_the_pings_that_show_their_arrival`.
