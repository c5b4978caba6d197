//! Gives `h3` request streams that have a priority, which `h3-quinn` has no way to set.

use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use h3::quic::{self, ConnectionErrorIncoming, StreamErrorIncoming, StreamId, WriteBuf};
use quinn::VarInt;

tokio::task_local! {
    /// The RFC 9218 urgency of what the current task writes.
    pub(super) static URGENCY: u8;
}

type Pair = (quinn::SendStream, quinn::RecvStream);
type Opening = Pin<Box<dyn Future<Output = Result<Pair, quinn::ConnectionError>> + Send + Sync>>;

/// A connection whose one-way streams are `h3-quinn`'s, and whose request streams are [`RequestStream`]s.
pub(super) struct Connection {
    quic: quinn::Connection,
    plain: h3_quinn::Connection,
    /// A stream being accepted at a server, or opened at a client.
    next: Option<Opening>,
}

pub(super) struct RequestStream {
    send: quinn::SendStream,
    recv: quinn::RecvStream,
    unsent: Option<WriteBuf<Bytes>>,
    /// The other end's message has arrived whole.
    received: bool,
}

impl Connection {
    pub(super) fn new(quic: quinn::Connection) -> Self {
        Self { plain: h3_quinn::Connection::new(quic.clone()), quic, next: None }
    }

    fn poll_stream(&mut self, cx: &mut Context<'_>) -> Poll<Result<RequestStream, ConnectionErrorIncoming>> {
        let next = self.next.get_or_insert_with(|| {
            let quic = self.quic.clone();
            Box::pin(async move {
                if quic.side().is_client() { quic.open_bi().await } else { quic.accept_bi().await }
            })
        });
        let streams = ready!(next.as_mut().poll(cx));
        self.next = None;
        let (send, recv) =
            streams.map_err(|error| ConnectionErrorIncoming::Undefined(std::sync::Arc::new(error)))?;
        Poll::Ready(Ok(RequestStream { send, recv, unsent: None, received: false }))
    }
}

impl Clone for Connection {
    fn clone(&self) -> Self {
        Self::new(self.quic.clone())
    }
}

impl quic::Connection<Bytes> for Connection {
    type RecvStream = h3_quinn::RecvStream;
    type OpenStreams = Self;

    fn poll_accept_recv(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Self::RecvStream, ConnectionErrorIncoming>> {
        quic::Connection::<Bytes>::poll_accept_recv(&mut self.plain, cx)
    }

    fn poll_accept_bidi(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<RequestStream, ConnectionErrorIncoming>> {
        if self.quic.side().is_client() { Poll::Pending } else { self.poll_stream(cx) }
    }

    fn opener(&self) -> Self {
        self.clone()
    }
}

impl quic::OpenStreams<Bytes> for Connection {
    type BidiStream = RequestStream;
    type SendStream = h3_quinn::SendStream<Bytes>;

    fn poll_open_bidi(&mut self, cx: &mut Context<'_>) -> Poll<Result<RequestStream, StreamErrorIncoming>> {
        self.poll_stream(cx)
            .map_err(|connection_error| StreamErrorIncoming::ConnectionErrorIncoming { connection_error })
    }

    fn poll_open_send(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Self::SendStream, StreamErrorIncoming>> {
        self.plain.poll_open_send(cx)
    }

    fn close(&mut self, code: h3::error::Code, reason: &[u8]) {
        quic::OpenStreams::<Bytes>::close(&mut self.plain, code, reason);
    }
}

/// quinn would go on sending a cancelled request.
impl Drop for RequestStream {
    fn drop(&mut self) {
        if !self.received {
            quic::SendStream::reset(self, h3::error::Code::H3_REQUEST_CANCELLED.value());
        }
    }
}

impl quic::SendStream<Bytes> for RequestStream {
    fn send_data<T: Into<WriteBuf<Bytes>>>(&mut self, data: T) -> Result<(), StreamErrorIncoming> {
        // quinn sends the highest first, and the control streams are at 0.
        self.send.set_priority(-1 - i32::from(URGENCY.get())).map_err(other)?;
        self.unsent = Some(data.into());
        Ok(())
    }

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        while let Some(unsent) = self.unsent.as_mut().filter(|unsent| unsent.has_remaining()) {
            let written = ready!(Pin::new(&mut self.send).poll_write(cx, unsent.chunk())).map_err(other)?;
            unsent.advance(written);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_finish(&mut self, _: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        Poll::Ready(self.send.finish().map_err(other))
    }

    fn reset(&mut self, code: u64) {
        let _already_closed = self.send.reset(VarInt::from_u64(code).unwrap_or_default());
    }

    fn send_id(&self) -> StreamId {
        u64::from(self.send.id()).try_into().expect("quinn's IDs are valid")
    }
}

impl quic::RecvStream for RequestStream {
    type Buf = Bytes;

    fn poll_data(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, StreamErrorIncoming>> {
        // The stream keeps the waker, so the future need not outlive this call.
        let chunk = ready!(pin!(self.recv.read_chunk(usize::MAX, true)).poll(cx)).map_err(other)?;
        self.received |= chunk.is_none();
        Poll::Ready(Ok(chunk.map(|chunk| chunk.bytes)))
    }

    fn stop_sending(&mut self, code: u64) {
        let _already_closed = self.recv.stop(VarInt::from_u64(code).unwrap_or_default());
    }

    fn recv_id(&self) -> StreamId {
        quic::SendStream::send_id(self)
    }
}

fn other(error: impl std::error::Error + Send + Sync + 'static) -> StreamErrorIncoming {
    StreamErrorIncoming::Unknown(Box::new(error))
}
