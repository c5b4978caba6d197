//! What a connection tells the application.

use crate::Field;
use crate::error::{ConnectionError, Failure};
use crate::profile::Profile;
use crate::quic::StreamId;

/// Something that the application should act on.
#[derive(Debug)]
pub enum Event {
    /// The handshake is done and the peer's SETTINGS have been read.
    Connected,
    /// A request that met [`SendError::Blocked`](crate::SendError::Blocked) may be tried again.
    Ready,
    /// A request, or the final response to one. It is well formed.
    Head {
        /// The request's stream.
        id: StreamId,
        /// The exact list that the peer encoded, pseudo-headers first.
        fields: Vec<Field>,
        /// Whether the message is known to end here, so that [`Connection::recv`](crate::Connection::recv) is not needed.
        end: bool,
        /// Whether the block had to wait for table inserts.
        blocked: bool,
        /// What the request is.
        profile: Profile,
    },
    /// A bulk request has been rejected unread, as [`Connection::refuse_bulk_until`](crate::Connection::refuse_bulk_until) allows.
    Refused,
    /// A 1xx response.
    Interim {
        /// The request's stream.
        id: StreamId,
        /// The response's fields.
        fields: Vec<Field>,
    },
    /// [`Connection::recv`](crate::Connection::recv) may have something after [`Recv::Pending`](crate::Recv::Pending).
    Readable(StreamId),
    /// [`Connection::can_send`](crate::Connection::can_send) has turned true.
    Writable(StreamId),
    /// The server wants no more of the request's body. Its response may still come.
    SendStopped(StreamId),
    /// The server has stopped the request's body over a fault, and so has not declined it. Its response may be whole.
    UploadFailed(StreamId),
    /// The request is over. This comes at most once, and never after the application's own cancellation.
    Failed {
        /// The request's stream.
        id: StreamId,
        /// Why, and whether it may have run.
        failure: Failure,
    },
    /// The server will soon go away, and another serves its address. Requests may go on here until that has been dialled.
    Redial,
    /// The server takes no new requests. Open ones go on.
    GoingAway,
    /// The connection is over, and each open request has had its [`Event::Failed`].
    ///
    /// The exceptions are a response whose head was delivered and an upload that has been answered:
    /// [`Connection::recv`](crate::Connection::recv) still gives what had arrived, and then its end or the failure.
    Closed(ConnectionError),
}
