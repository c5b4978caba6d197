//! What connections of both protocols have in common.

use larkwire::{Body, BoxError};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

pub(super) type Io = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Why a request got no response head.
pub(super) enum SendError {
    /// The backend provably did not act on the request. The body comes back if it was never read.
    NotProcessed(Option<Body>),
    /// It may have.
    Failed(BoxError),
}
