//! What connections of both protocols have in common.

use larkwire::BoxError;
use larkwire::server::Allowance;
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

/// A read is as large as the client has room for, within these limits. The least finds the end of a body, and
/// leaves something to wait with until there is room.
const LEAST_READ_BYTES: usize = 512;
pub(super) const MOST_READ_BYTES: usize = 16 * 1024;
/// Where the client's room is not known.
const BLIND_READ_BYTES: usize = 8 * 1024;

pub(super) type Io = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// How a response's body ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    /// A body that is cut short ends in an error.
    Framed,
    /// Only a bare close ends it, which looks the same as a crash.
    ByClose,
}

/// Why a request that was given to a connection got no response head.
pub(super) enum SendError<Proof> {
    /// The backend did not act on it. Only the code that wrote the request can make a `Proof`.
    NotProcessed(Proof),
    /// It may have.
    Failed(BoxError),
}

impl<Proof> SendError<Proof> {
    pub(super) fn map<Other>(self, wrap: fn(Proof) -> Other) -> SendError<Other> {
        match self {
            Self::NotProcessed(proof) => SendError::NotProcessed(wrap(proof)),
            Self::Failed(error) => SendError::Failed(error),
        }
    }
}

/// How much of a response to read now.
pub(super) fn piece_bytes(allowance: Option<&Allowance>) -> usize {
    allowance.map_or(BLIND_READ_BYTES, Allowance::sendable).clamp(LEAST_READ_BYTES, MOST_READ_BYTES)
}

/// How an upload ended, if not by a fault.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Uploaded {
    Whole,
    /// The backend reset the stream. That stands only if its response is complete (RFC 9113 section 8.1).
    Declined,
}
