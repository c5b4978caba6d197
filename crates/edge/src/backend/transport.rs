//! What connections of both protocols have in common.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use larkwire_runtime::BoxError;
use larkwire_runtime::net::Stream;
use larkwire_server::{Allowance, Hold, Protocol};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::client::TlsStream;

use super::delivery::Delivery;
use crate::head::{Head, Reservation};

/// A read is as large as the client has room for, within these limits. The least finds the end of a body, and
/// leaves something to wait with until there is room.
const LEAST_READ_BYTES: usize = 512;
pub(super) const MOST_READ_BYTES: usize = 64 * 1024;
/// Where the client's room is not known.
pub(super) const BLIND_READ_BYTES: usize = 8 * 1024;

pub(super) enum Io {
    Tcp(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
    Unix(UnixStream),
    Simulated(Box<dyn Stream>),
}

impl Io {
    pub(super) fn tcp(&self) -> Option<&TcpStream> {
        match self {
            Self::Tcp(tcp) => Some(tcp),
            Self::Tls(tls) => Some(tls.get_ref().0),
            Self::Unix(_) | Self::Simulated(_) => None,
        }
    }
}

/// Calls a method on whichever stream an [`Io`] is.
macro_rules! on_stream {
    ($io:expr, $($call:tt)*) => {
        match $io {
            Io::Tcp(stream) => Pin::new(stream).$($call)*,
            Io::Tls(stream) => Pin::new(stream).$($call)*,
            Io::Unix(stream) => Pin::new(stream).$($call)*,
            Io::Simulated(stream) => Pin::new(stream).$($call)*,
        }
    };
}

impl AsyncRead for Io {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        on_stream!(self.get_mut(), poll_read(cx, buf))
    }
}

impl AsyncWrite for Io {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        on_stream!(self.get_mut(), poll_write(cx, buf))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        on_stream!(self.get_mut(), poll_write_vectored(cx, bufs))
    }

    fn is_write_vectored(&self) -> bool {
        on_stream!(self, is_write_vectored())
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        on_stream!(self.get_mut(), poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        on_stream!(self.get_mut(), poll_shutdown(cx))
    }
}

/// How a response's body ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    /// A body that is cut short ends in an error.
    Framed,
    /// Only a close ends it, which looks the same as a crash.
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

/// Tells how much of a response there is room for.
pub(super) struct Reach {
    allowance: Option<Allowance>,
    reservation: Option<Reservation>,
    reader: Reader,
}

#[derive(Clone, Copy, PartialEq)]
enum Reader {
    /// Its stream says how much it takes.
    Http3,
    /// That is not known. So a read is long only while memory is plentiful, and is then charged for.
    Tcp,
    /// It reads whatever room the client has.
    Payments,
}

/// A piece of a body, and its charge.
struct Charged {
    data: Bytes,
    _hold: Hold,
}

impl Reach {
    pub(super) fn of(head: &Head, delivery: Delivery) -> Self {
        let reader = if delivery == Delivery::Keyed { Reader::Payments } else { Reader::of(head) };
        Self { allowance: head.allowance.clone(), reservation: head.reservation.clone(), reader }
    }

    /// How much to read now.
    pub(super) fn bytes(&self) -> usize {
        if self.reservation.as_ref().is_some_and(Reservation::is_made) {
            return MOST_READ_BYTES;
        }
        self.reader.room(self.allowance.as_ref())
    }

    /// Counts what a connection holds unasked.
    pub(super) fn count(&self, bytes: usize) -> Option<Hold> {
        self.allowance.as_ref().map(|allowance| allowance.count(bytes))
    }

    /// Counts a piece until it is dropped, if it is longer than its request has paid for.
    pub(super) fn charge(&self, data: &mut Bytes) {
        if self.reader == Reader::Tcp
            && data.len() > BLIND_READ_BYTES
            && let Some(hold) = self.count(data.len())
        {
            *data = Bytes::from_owner(Charged { data: std::mem::take(data), _hold: hold });
        }
    }
}

impl Reader {
    fn of(head: &Head) -> Self {
        if head.peer.is_some_and(|peer| peer.protocol == Protocol::Http3) { Self::Http3 } else { Self::Tcp }
    }

    fn room(self, allowance: Option<&Allowance>) -> usize {
        match (self, allowance) {
            (Self::Http3, Some(allowance)) => within_limits(allowance.sendable()),
            (Self::Tcp, Some(allowance)) if allowance.spare(MOST_READ_BYTES).is_some() => MOST_READ_BYTES,
            _ => BLIND_READ_BYTES,
        }
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// How much to read when the response's head is due. The cache wants all of a body that has come with it.
pub(super) fn first_read_bytes(head: &Head) -> usize {
    if head.reservation.is_some() { MOST_READ_BYTES } else { Reader::of(head).room(head.allowance.as_ref()) }
}

pub(super) fn within_limits(room: usize) -> usize {
    room.clamp(LEAST_READ_BYTES, MOST_READ_BYTES)
}

/// How an upload ended, if not by a fault.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Uploaded {
    Whole,
    /// The backend reset the stream. That stands only if its response is complete (RFC 9113 section 8.1).
    Declined,
}
