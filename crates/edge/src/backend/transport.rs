//! What connections of both protocols have in common.

use std::io;
use std::time::Duration;

use larkwire::{Body, BoxError};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

/// How long a backend that has answered may leave the rest of the request unread.
pub(super) const LATE_UPLOAD: Duration = Duration::from_secs(30);

pub(super) type Io = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Why a request got no response head.
pub(super) enum SendError {
    /// No connection could be opened.
    Unconnected(io::Error),
    /// The backend provably did not act on the request. The body comes back if it was never read.
    NotProcessed(Option<Body>),
    /// It may have.
    Failed(BoxError),
}
