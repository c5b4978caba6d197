# F460: `close()` cut an upload that an edge had answered

The fourth client tester found it. A backend answered 201 at once. The app kept the response, `finish_uploads()` said Ok, and the backend got 122,834
of 6,291,456 bytes.

**Cause.** The client followed such uploads only for other servers, since an edge ends its response after the upload. That helps only an app that
reads to the end.

**Fix.** The client follows them for every server. That alone still lost the last 230 KB: the edge had acknowledged them, and dropped them when the
connection closed. A server kept a received body only once its response had ended. It now does so once the response has begun.

**Cost.** `close()` waits for those uploads. A closed connection's unread bodies stay in memory until the backend has read them or stalls.

**Test.** `uploads::closing_waits_for_an_upload_that_an_edge_has_answered`, and for the edge's part
`told_uploads::a_client_that_closes_loses_nothing_of_an_answered_upload_that_the_edge_still_holds`.
