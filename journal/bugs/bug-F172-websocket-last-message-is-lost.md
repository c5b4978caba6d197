# F172: A backend's last WebSocket message was lost

The trust tester found it. It happened now and then, when the backend closed while the client was sending.

**Cause.** A failed write to the backend ended the tunnel, with received bytes unread.

**Fix.** A failed write ends only its own direction, as for F111.

The first test, one message and a close, passed without the fix. The one that was kept fills the edge's buffer first.

**Cost.** None known.

**Test.** `websockets::what_a_backend_sent_before_it_closed_arrives_though_the_client_was_sending`.
