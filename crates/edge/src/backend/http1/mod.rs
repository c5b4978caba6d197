//! An HTTP/1.1 connection to a backend, driven by the request that uses it.
//!
//! It has no task and no buffer. A response stays in the kernel until it is asked for, and dropping the
//! request closes the socket at once.

mod request;
mod response;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use http::uri::Authority;
use http::{Method, StatusCode};
use http_body::Frame;
use larkwire_runtime::net::unacknowledged;
use larkwire_runtime::{Body, BoxError, semantics};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::time::{Sleep, sleep};

use self::request::{WriteError, Writer};
pub(super) use self::response::MAX_HEAD_BYTES;
use self::response::Reader;
use super::expect::{Expect, Reaction};
use super::response_head::ResponseHead;
use super::reuse::Reuse;
use super::transport::{Io, MOST_READ_BYTES, SendError, first_read_bytes};
use crate::buffer::SMALL_BODY_BYTES;
use crate::head::Head;

/// How often the end of an upload is looked for. No event tells of an acknowledgement.
const ACK_LOOK: Duration = Duration::from_millis(10);

thread_local! {
    /// A read whose length is not known lands here, and is copied to memory of exactly its size.
    static LANDING: RefCell<Vec<u8>> = RefCell::new(vec![0; MOST_READ_BYTES]);
}

pub(super) struct Http1 {
    io: Io,
    reader: Reader,
    /// The rest of a request that did not go out at once. Its response may begin before it ends.
    writer: Option<Box<Writer>>,
    /// What its latest request allows. It is never said in `connection: close`, which would let the backend end its
    /// body with a close, as a crash does.
    pub(super) reuse: Reuse,
    /// Whether a fault bars any further request.
    last: bool,
    /// Whether the socket failed before it had taken all of the latest request.
    is_cut: bool,
    /// It is sent in place of each request's own.
    host: Option<Authority>,
    /// Whether nothing has been read from it yet.
    is_unheard: bool,
    invitation: Invitation,
    /// Whether the latest request's body is more than the kernel sends at once.
    is_large: bool,
    /// Whether closing delivers what has been written. Otherwise it resets.
    is_gentle: bool,
    ack_limit: Option<Duration>,
    next_look: Option<Pin<Box<Sleep>>>,
}

/// Proof that the backend cannot have acted: nothing was written, or a body that it needs was still held.
///
/// TCP's state is none once a byte has left, since a server can read bytes before its kernel acknowledges them.
pub(super) struct Unread(Body);

impl Unread {
    pub(super) fn into_body(self) -> Body {
        self.0
    }
}

/// What has come of the latest request's `expect: 100-continue`.
#[derive(Default)]
enum Invitation {
    #[default]
    Unasked,
    /// The body did not wait, or waits no longer.
    Asked,
    /// The body waits, until the timer at most, and nothing has been received.
    Awaited(Pin<Box<Sleep>>),
    /// It waited, and no answer came.
    Overdue,
    Given,
    /// The expectation was refused while the body waited.
    Refused,
}

impl Http1 {
    pub(super) fn new(io: Io) -> Self {
        Self {
            io,
            reader: Reader::default(),
            writer: None,
            reuse: Reuse::Never,
            last: false,
            is_cut: false,
            host: None,
            is_unheard: true,
            invitation: Invitation::Unasked,
            is_large: false,
            is_gentle: false,
            ack_limit: None,
            next_look: None,
        }
    }

    pub(super) fn for_host(mut self, host: Option<Authority>) -> Self {
        self.host = host;
        self
    }

    pub(super) fn is_unheard(&self) -> bool {
        self.is_unheard
    }

    /// Sends a request and waits for the final head.
    pub(super) async fn send(
        &mut self,
        head: &Head,
        body: Body,
        expect: Expect,
    ) -> Result<ResponseHead, SendError<Unread>> {
        let mut unsent = Some(body);
        poll_fn(|cx| {
            if let Some(body) = unsent.take() {
                self.start(cx, head, body, expect)?;
            }
            self.poll_head(cx, head)
        })
        .await
    }

    /// From the first attempt to write, the request may have run, unless its body is held back.
    pub(super) fn start(
        &mut self,
        cx: &mut Context<'_>,
        head: &Head,
        body: Body,
        expect: Expect,
    ) -> Result<(), SendError<Unread>> {
        if !self.is_quiet(cx) {
            return Err(SendError::NotProcessed(Unread(body)));
        }
        self.begin_writing(cx, head, body, expect).map_err(SendError::Failed)
    }

    /// Sends on, and gives the final head of the response to the `request` that was started.
    pub(super) fn poll_head(
        &mut self,
        cx: &mut Context<'_>,
        request: &Head,
    ) -> Poll<Result<ResponseHead, SendError<Unread>>> {
        self.poll_final_head(cx, request).map_err(|error| {
            match self.writer.take().and_then(|writer| writer.into_body()) {
                Some(body) => SendError::NotProcessed(Unread(body)),
                None => SendError::Failed(error),
            }
        })
    }

    /// What the backend made of the latest request's expectation, given the `status` of its response.
    pub(super) fn reaction(&self, status: Option<StatusCode>) -> Option<Reaction> {
        match self.invitation {
            Invitation::Given => Some(Reaction::Asked),
            Invitation::Refused => Some(Reaction::Refused),
            Invitation::Overdue => Some(Reaction::Ignored),
            Invitation::Asked if status.is_some_and(|it| it.as_u16() < 400) => Some(Reaction::Ignored),
            Invitation::Asked | Invitation::Unasked | Invitation::Awaited(_) => None,
        }
    }

    /// Gives up the socket after a switch of protocols, with what has been read past the head.
    pub(super) fn into_tunnel(mut self) -> (Io, Bytes) {
        self.set_gentle(true);
        (self.io, self.reader.into_unread())
    }

    pub(super) fn ends_by_close(&self) -> bool {
        self.reader.ends_by_close()
    }

    /// Returns once the backend has closed this idle connection, or sent anything on it.
    pub(super) async fn closed(&mut self) {
        poll_fn(|cx| if self.is_quiet(cx) { Poll::Pending } else { Poll::Ready(()) }).await;
    }

    /// A large body counts as sent only once it has left the edge's kernel, since a reset discards what is still there.
    pub(super) fn is_uploading(&self) -> bool {
        self.writer.is_some() || self.is_large && self.io.tcp().is_some_and(|tcp| unacknowledged(tcp) > 0)
    }

    /// Sends the rest of a request whose response has begun.
    pub(super) fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        self.last = true;
        self.write_on(cx)?;
        if self.writer.is_some() {
            return Poll::Pending;
        }
        loop {
            // A socket that has been reset has no peer, and its count no longer moves.
            let is_reset = self.io.tcp().is_some_and(|tcp| tcp.peer_addr().is_err());
            let is_uploading = self.is_uploading();
            self.is_cut |= is_reset && is_uploading;
            if self.is_cut || !is_uploading {
                return Poll::Ready(self.check_written());
            }
            ready!(self.next_look.get_or_insert_with(|| Box::pin(sleep(ACK_LOOK))).as_mut().poll(cx));
            self.next_look = None;
        }
    }

    /// A large body may lie unread in the backend's kernel, which a reset may make discard it. So the connection closes
    /// gently, until the backend shows that it has moved on.
    pub(super) fn close_gently(&mut self) {
        self.set_gentle(self.is_large && self.writer.is_none());
    }

    /// The next part of the response's body. `room` says how much to read.
    pub(super) fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
        room: impl Fn() -> usize,
    ) -> Poll<Result<Option<Frame<Bytes>>, BoxError>> {
        loop {
            let frame = self.reader.frame()?;
            if frame.is_some() || self.remaining() == Some(0) {
                return Poll::Ready(Ok(frame));
            }
            ready!(self.poll_read(cx, &room))?;
        }
    }

    /// Reads what has come of a body with a length into the spare capacity of `block`. Says whether there was any.
    pub(super) fn read_straight(
        &mut self,
        cx: &mut Context<'_>,
        block: &mut Vec<u8>,
    ) -> Result<bool, BoxError> {
        let spare = block.capacity() - block.len();
        let wanted @ 1.. = self.reader.plain_bytes_due().min(spare as u64) as usize else { return Ok(false) };
        match pin!(self.io.read_buf(&mut block.limit(wanted))).poll(cx)? {
            Poll::Ready(count) => self.reader.skip(count).map(|()| true),
            Poll::Pending => Ok(false),
        }
    }

    /// How much of the response's body is still to come, if that is known.
    pub(super) fn remaining(&self) -> Option<u64> {
        self.reader.remaining()
    }

    /// Has the kernel end the connection if what is written stays unacknowledged for `limit`.
    pub(super) fn set_ack_limit(&mut self, limit: Option<Duration>) {
        if std::mem::replace(&mut self.ack_limit, limit) != limit
            && let Some(tcp) = self.io.tcp()
        {
            // It fails only on a socket that has already ended.
            let _ = socket2::SockRef::from(tcp).set_tcp_user_timeout(limit);
        }
    }

    pub(super) fn is_tls(&self) -> bool {
        matches!(self.io, Io::Tls(_))
    }

    /// Whether the last request and its response have both ended cleanly.
    pub(super) fn is_intact(&self) -> bool {
        !self.last && self.writer.is_none() && self.reader.is_reusable()
    }

    /// For a caller that learns in another way whether the backend sends a body that its response must not have.
    pub(super) fn rule_out_stray_body(&mut self) {
        self.reader.rule_out_stray_body();
    }

    /// Whether the backend would read what is written next as a request.
    pub(super) fn is_at_rest(&self) -> bool {
        self.writer.is_none() && self.reader.is_at_rest()
    }

    /// Whether the backend has neither closed this idle connection nor sent anything on it. If it has not,
    /// the runtime knows that without a system call.
    pub(super) fn is_quiet(&mut self, cx: &mut Context<'_>) -> bool {
        Pin::new(&mut self.io).poll_read(cx, &mut ReadBuf::new(&mut [0])).is_pending()
    }

    /// The same, even if the runtime has been too busy to hear of a close.
    pub(super) fn is_quiet_now(&mut self) -> bool {
        let has_nothing = |tcp| {
            let peeked = socket2::SockRef::from(tcp).peek(&mut [MaybeUninit::uninit()]);
            peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        self.is_quiet(&mut Context::from_waker(Waker::noop())) && self.io.tcp().is_none_or(has_nothing)
    }

    fn begin_writing(
        &mut self,
        cx: &mut Context<'_>,
        head: &Head,
        body: Body,
        expect: Expect,
    ) -> Result<(), BoxError> {
        self.reader.expect(head.method == Method::HEAD);
        self.is_large = body.as_bytes().is_none_or(|bytes| bytes.len() > SMALL_BODY_BYTES);
        let mut writer = Writer::new(head, self.host.as_ref(), body, expect);
        self.invitation = match expect {
            Expect::No => Invitation::Unasked,
            Expect::Hold(limit) if writer.is_held() => Invitation::Awaited(Box::pin(sleep(limit))),
            Expect::Ask | Expect::Hold(_) => Invitation::Asked,
        };
        if self.write(cx, &mut writer)?.is_pending() {
            self.writer = Some(Box::new(writer));
        }
        Ok(())
    }

    fn poll_final_head(
        &mut self,
        cx: &mut Context<'_>,
        request: &Head,
    ) -> Poll<Result<ResponseHead, BoxError>> {
        loop {
            self.write_on(cx)?;
            if self.poll_read(cx, || first_read_bytes(request))?.is_pending() {
                let Invitation::Awaited(timer) = &mut self.invitation else { return Poll::Pending };
                ready!(timer.as_mut().poll(cx));
                // A backend whose listen queue has overflowed has yet to get the head, so it cannot have asked.
                if self.io.tcp().is_some_and(|tcp| unacknowledged(tcp) > 0) {
                    timer.set(sleep(Duration::from_secs(1)));
                } else {
                    self.stop_waiting(Invitation::Overdue);
                    self.set_gentle(false);
                }
                continue;
            }
            self.set_gentle(false);
            loop {
                let response = self.reader.head();
                let status = response.as_ref().ok().and_then(|it| Some(it.as_ref()?.status));
                if status == Some(StatusCode::EXPECTATION_FAILED)
                    && matches!(self.invitation, Invitation::Awaited(_))
                {
                    self.invitation = Invitation::Refused;
                    return Poll::Ready(Err("the backend refused the expectation".into()));
                }
                // Whatever else has come, the backend has read the head, and may read the body even after it has answered.
                self.stop_waiting(Invitation::Asked);
                let Some(response) = response? else { break };
                match response.status {
                    StatusCode::CONTINUE if !matches!(self.invitation, Invitation::Unasked) => {
                        self.invitation = Invitation::Given;
                    }
                    StatusCode::SWITCHING_PROTOCOLS => {
                        if request.upgrade.is_none() || !response.is_websocket() {
                            return Poll::Ready(Err("the backend switched protocols unasked".into()));
                        }
                        return Poll::Ready(Ok(response));
                    }
                    status if status.is_informational() => request.pass_on_interim(response.into_interim()),
                    _ => {
                        if semantics::is_success(response.status) {
                            self.check_written()?;
                        } else {
                            // Backends differ in whether they go on to read a body that they did not invite.
                            self.last |= !matches!(self.invitation, Invitation::Unasked | Invitation::Given);
                        }
                        return Poll::Ready(Ok(response));
                    }
                }
            }
        }
    }

    /// HTTP/1.1 has no way to decline the rest of a body and still succeed. A close may be a crash, even after
    /// `connection: close`, which some servers say with every response.
    fn check_written(&self) -> Result<(), BoxError> {
        if self.is_cut {
            return Err("the backend answered, and broke off before it had been sent all of the body".into());
        }
        Ok(())
    }

    fn stop_waiting(&mut self, outcome: Invitation) {
        if let Invitation::Awaited(_) = self.invitation {
            self.invitation = outcome;
            self.writer.iter_mut().for_each(|writer| writer.release_body());
        }
    }

    fn set_gentle(&mut self, is_gentle: bool) {
        if std::mem::replace(&mut self.is_gentle, is_gentle) == is_gentle {
            return;
        }
        let Some(tcp) = self.io.tcp() else { return };
        // It fails only on a socket that has already ended.
        let _ = socket2::SockRef::from(tcp).set_linger((!is_gentle).then_some(Duration::ZERO));
    }

    fn poll_read(&mut self, cx: &mut Context<'_>, room: impl Fn() -> usize) -> Poll<Result<(), BoxError>> {
        if let Io::Tcp(tcp) = &self.io {
            ready!(tcp.poll_read_ready(cx))?;
        }
        LANDING.with_borrow_mut(|landing| {
            let mut bytes = ReadBuf::new(&mut landing[..room()]);
            ready!(Pin::new(&mut self.io).poll_read(cx, &mut bytes))?;
            self.is_unheard = false;
            Poll::Ready(self.reader.receive(bytes.filled()))
        })
    }

    fn write_on(&mut self, cx: &mut Context<'_>) -> Result<(), BoxError> {
        if let Some(mut writer) = self.writer.take()
            && self.write(cx, &mut writer)?.is_pending()
        {
            self.writer = Some(writer);
        }
        Ok(())
    }

    /// Ready once there is no more to write.
    fn write(&mut self, cx: &mut Context<'_>, writer: &mut Writer) -> Poll<Result<(), BoxError>> {
        let written = ready!(writer.poll(cx, Pin::new(&mut self.io)));
        self.last |= written.is_err();
        self.is_cut |= matches!(written, Err(WriteError::Socket));
        Poll::Ready(match written {
            // Reading finds the response of a backend that stopped listening, or the reason.
            Ok(()) | Err(WriteError::Socket) => Ok(()),
            Err(WriteError::Body(error)) => Err(error),
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpSocket, TcpStream};

    use super::*;

    #[tokio::test]
    async fn a_reset_after_a_half_close_is_no_proof_that_nothing_was_read() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut backend, _) = listener.accept().unwrap();
        backend.shutdown(std::net::Shutdown::Write).unwrap();
        socket2::SockRef::from(&backend).set_tcp_quickack(false).unwrap();
        let mut connection = Http1::new(Io::Tcp(tcp));
        let head = Head::bare(Method::POST, "https://api.test/pay".parse().unwrap());
        let charge = async move {
            std::io::Read::read_exact(&mut backend, &mut [0; 9]).unwrap();
            socket2::SockRef::from(&backend).set_linger(Some(Duration::ZERO)).unwrap();
            drop(backend);
        };
        let (sent, ()) = tokio::join!(connection.send(&head, "10 EUR".into(), Expect::No), charge);
        assert!(matches!(sent, Err(SendError::Failed(_))));
    }

    #[tokio::test]
    async fn a_body_is_held_for_as_long_as_the_backend_has_not_taken_the_head() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(1).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, listener) = (socket.local_addr().unwrap(), socket.listen(1).unwrap());
        let tcp = TcpStream::connect(address).await.unwrap();
        let mut connection = Http1::new(Io::Tcp(tcp));
        let head =
            Head::bare(Method::POST, format!("https://api.test/{}", "x".repeat(8000)).parse().unwrap());
        let hold = Expect::Hold(Duration::ZERO);
        let stop = async {
            sleep(Duration::from_millis(200)).await;
            drop(listener);
        };
        let (sent, ()) = tokio::join!(connection.send(&head, "10 EUR".into(), hold), stop);
        assert!(matches!(sent, Err(SendError::NotProcessed(Unread(_)))));
    }
}
