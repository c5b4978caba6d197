//! The two halves of a request stream. They are the same on a client and on a server.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use larkwire_h3::{Recv, SendError, StreamId, Timeouts};
use parking_lot::Mutex;

use super::session::Slot;
use super::{Head, Session, State};
use crate::delivery::{Delivery, Moved, undelivered};
use crate::semantics;
use crate::untimed::LiftLimit;
use crate::{BoxError, Error, ErrorKind, Outcome, message};

/// How often an upload that was answered early is looked at. QUIC has no event for a stream's last acknowledgement.
const DELIVERY_CHECK: Duration = Duration::from_millis(20);

/// Reads the peer's message. Dropped early, it cancels a response, or declines the rest of a request.
pub struct Receiver {
    stream: Stream,
    /// What `content-length` says is still to come.
    remaining: Option<u64>,
    /// The most of the body that is handed out at once.
    piece_bytes: usize,
}

/// Writes our message. Dropped early, it resets the stream, so the peer never takes a part for the whole.
pub struct Sender {
    stream: Stream,
    /// The body is asked once whether or not there is room. What came with a response's head is held anyway, and
    /// counts against the connection only once it has been written.
    is_eager: bool,
}

/// A hold on a stream's slot.
struct Stream {
    session: Arc<Session>,
    id: StreamId,
    /// Whether this half has reached the end of its message.
    finished: bool,
}

impl Receiver {
    pub fn new(session: &Arc<Session>, state: &mut State, id: StreamId) -> Self {
        Self { stream: Stream::new(session, state, id), remaining: None, piece_bytes: usize::MAX }
    }

    pub fn session(&self) -> (&Arc<Session>, StreamId) {
        (&self.stream.session, self.stream.id)
    }

    /// Hands the body out in pieces of at most `bytes`.
    pub fn in_pieces_of(mut self, bytes: usize) -> Self {
        self.piece_bytes = bytes;
        self
    }

    /// Waits for the final response.
    /// Whether the server has said, since the last call, that nothing behind it answers. That wakes `poll_head`.
    pub fn take_sick_notice(&mut self) -> bool {
        std::mem::take(&mut self.stream.slot(&mut self.stream.session.lock()).is_told_sick)
    }

    pub fn poll_head(&mut self, cx: &mut Context<'_>) -> Poll<Result<Head, Error>> {
        let mut state = self.stream.session.lock();
        let slot = self.stream.slot(&mut state);
        if let Some(head) = slot.head.take() {
            self.stream.finished = head.end;
            return Poll::Ready(Ok(head));
        }
        if let Some(failure) = &slot.failure {
            return Poll::Ready(Err(failure.clone()));
        }
        register(&mut slot.reader, cx);
        Poll::Pending
    }

    /// Follows our own message on this stream.
    pub fn delivery(&self) -> Delivery {
        let (session, id) = (&self.stream.session, self.stream.id);
        let mut state = session.lock();
        let moved = Arc::new(Mutex::new(state.h3.uploaded_at(id).unwrap_or_else(super::now).into()));
        if !self.stream.slot(&mut state).has_upload_failed && !state.h3.quic().is_delivering(id) {
            return Delivery::new(moved, std::future::ready(Ok(())));
        }
        let watcher = Watcher(Stream::new(session, &mut state, id));
        Delivery::new(moved.clone(), async move { watcher.delivered(moved).await })
    }

    pub fn lift_limit(&self) -> LiftLimit {
        let (session, id) = (self.stream.session.clone(), self.stream.id);
        let none = Timeouts { head: Duration::MAX, body_stall: Duration::MAX };
        LiftLimit(Arc::new(move || session.update(|state, now| state.h3.set_timeouts(now, id, none))))
    }

    pub fn set_timeouts(&self, timeouts: Timeouts) {
        self.stream.session.update(|state, now| state.h3.set_timeouts(now, self.stream.id, timeouts));
    }

    /// The body that follows a head, which declared this `content-length`.
    pub fn into_body(mut self, length: Option<&http::HeaderValue>) -> crate::Body {
        self.remaining = length.and_then(semantics::number);
        crate::Body::new(self)
    }
}

impl Body for Receiver {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { stream, remaining, piece_bytes } = self.get_mut();
        if stream.finished {
            return Poll::Ready(None);
        }
        let received = stream.session.update(|state, now| {
            let slot = stream.slot(state);
            if let Some(failure) = &slot.failure {
                return Err(failure.clone());
            }
            let received = state.h3.recv_at_most(now, stream.id, *piece_bytes);
            if matches!(received, Recv::Pending) {
                register(&mut stream.slot(state).reader, cx);
            }
            Ok(received)
        })?;
        Poll::Ready(match received {
            Recv::Pending => return Poll::Pending,
            Recv::Body(chunk) => {
                *remaining = remaining.map(|remaining| remaining.saturating_sub(chunk.len() as u64));
                Some(Ok(Frame::data(chunk)))
            }
            Recv::Trailers(fields) => {
                Some(message::header_map(&fields).map(Frame::trailers).map_err(Error::unrepresentable))
            }
            Recv::End => {
                stream.finished = true;
                None
            }
            Recv::Failed(failure) => Some(Err(failure.into())),
        })
    }

    fn is_end_stream(&self) -> bool {
        self.stream.finished
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.stream.release(|state, id| {
            if id.initiator() == state.h3.quic().side() {
                abandon(state, id, cancelled());
            } else {
                state.h3.stop_receiving(id);
            }
        });
    }
}

impl Sender {
    pub fn new(session: &Arc<Session>, state: &mut State, id: StreamId) -> Self {
        Self { stream: Stream::new(session, state, id), is_eager: false }
    }

    /// Sends `body` as fast as the peer takes it. Ready once it has all been queued, or cannot be.
    pub fn poll_body<B>(&mut self, cx: &mut Context<'_>, mut body: Pin<&mut B>) -> Poll<()>
    where
        B: Body<Data = Bytes, Error: Into<BoxError>>,
    {
        while !self.stream.finished {
            if !ready!(self.poll_room(cx)) {
                // The state machine has already ended this direction, and a response may yet come.
                self.stream.finished = true;
                break;
            }
            let frame = ready!(body.as_mut().poll_frame(cx)).transpose().map_err(Error::from_source);
            if let Err(error) = frame.and_then(|frame| self.send_frame(frame, body.is_end_stream())) {
                tracing::debug!(%error, "a body could not be sent");
                self.stream.finished = true;
                self.stream.session.update(|state, _| abandon(state, self.stream.id, error));
            }
        }
        Poll::Ready(())
    }

    /// Waits until the stream takes more, and says `false` if it never will.
    fn poll_room(&mut self, cx: &mut Context<'_>) -> Poll<bool> {
        let mut state = self.stream.session.lock();
        let slot = self.stream.slot(&mut state);
        // Also while the body is awaited, a cancellation must wake this task.
        register(&mut slot.writer, cx);
        if slot.send_stopped {
            return Poll::Ready(false);
        }
        let has_room = std::mem::take(&mut self.is_eager) || state.h3.can_send(self.stream.id);
        if has_room { Poll::Ready(true) } else { Poll::Pending }
    }

    fn send_frame(&mut self, frame: Option<Frame<Bytes>>, last: bool) -> Result<(), Error> {
        let (id, data) = (self.stream.id, frame.as_ref().and_then(Frame::data_ref));
        let trailers = frame.as_ref().and_then(Frame::trailers_ref).map(message::trailer_fields);
        // ls-qpack closes the whole connection over a block with no fields.
        let trailers = trailers.filter(|fields| !fields.is_empty());
        let end = last || data.is_none();
        let sent = self.stream.session.update(|state, now| match &trailers {
            Some(trailers) => state.h3.send_trailers(now, id, trailers),
            None => state.h3.send_body(now, id, data.cloned().unwrap_or_default(), end),
        });
        match sent {
            Ok(()) => self.stream.finished = end,
            Err(SendError::Closed) => self.stream.finished = true,
            Err(error) => return Err(Error::from(error).with_outcome(Outcome::OutcomeUnknown)),
        }
        Ok(())
    }
}

impl Sender {
    pub fn session(&self) -> (&Arc<Session>, StreamId) {
        (&self.stream.session, self.stream.id)
    }

    /// Ready once nothing more can be sent: the peer has cancelled, or the connection has ended.
    pub fn poll_stopped(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut state = self.stream.session.lock();
        let slot = self.stream.slot(&mut state);
        register(&mut slot.writer, cx);
        if slot.send_stopped { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Has `send` write a response's head, and all the rest of it too if `end`.
    pub fn send_response(
        &mut self,
        end: bool,
        send: impl FnOnce(&mut larkwire_h3::Connection, Instant, StreamId) -> Result<(), SendError>,
    ) -> Result<(), SendError> {
        self.stream.session.update(|state, now| send(&mut state.h3, now, self.stream.id))?;
        self.stream.finished = end;
        self.is_eager = true;
        Ok(())
    }

    /// Tells the client that its request never ran.
    pub fn reject(&mut self) {
        self.stream.session.update(|state, _| {
            state.h3.reject(self.stream.id);
            state.fail(self.stream.id, cancelled());
        });
        self.stream.finished = true;
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.stream.release(|state, id| abandon(state, id, cancelled()));
    }
}

/// Keeps a stream's slot in order to look at it. Dropping it cuts nothing short.
struct Watcher(Stream);

impl Watcher {
    async fn delivered(self, moved: Moved) -> Result<(), Error> {
        self.0.delivered(moved).await
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.0.release(|_, _| {});
    }
}

impl Stream {
    fn new(session: &Arc<Session>, state: &mut State, id: StreamId) -> Self {
        state.slots.entry(id).or_default().halves += 1;
        Self { session: session.clone(), id, finished: false }
    }

    fn slot<'a>(&self, state: &'a mut State) -> &'a mut Slot {
        state.slots.get_mut(&self.id).expect("a slot outlives its halves")
    }

    async fn delivered(&self, moved: Moved) -> Result<(), Error> {
        loop {
            {
                let mut state = self.session.lock();
                let slot = self.slot(&mut state);
                let has_failed = slot.failure.is_some() || slot.has_upload_failed;
                let h3 = &state.h3;
                if let Some(at) = h3.uploaded_at(self.id) {
                    *moved.lock() = at.into();
                }
                let silence =
                    h3.quic().unanswered_since().map(|since| super::now().saturating_duration_since(since));
                if !has_failed && !h3.quic().is_delivering(self.id) {
                    return Ok(());
                }
                if has_failed || h3.quic().is_closed() || silence > Some(h3.silence_limit()) {
                    return Err(undelivered());
                }
            }
            tokio::time::sleep(DELIVERY_CHECK).await;
        }
    }

    /// Gives up this half, calling `cut_short` first if its message is unfinished.
    fn release(&self, cut_short: impl FnOnce(&mut State, StreamId)) {
        self.session.update(|state, _| {
            if !self.finished && self.slot(state).failure.is_none() {
                cut_short(state, self.id);
            }
            let slot = self.slot(state);
            slot.halves -= 1;
            if slot.halves == 0 {
                state.slots.remove(&self.id);
            }
            // An idle connection gives back what its last burst needed.
            if state.slots.is_empty() && state.slots.capacity() > 8 {
                state.slots.shrink_to_fit();
            }
        });
    }
}

fn abandon(state: &mut State, id: StreamId, error: Error) {
    state.h3.cancel(id);
    state.fail(id, error);
}

fn cancelled() -> Error {
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Reset, "the request was abandoned at this end")
}

fn register(slot: &mut Option<Waker>, cx: &Context<'_>) {
    match slot {
        Some(waker) => waker.clone_from(cx.waker()),
        None => *slot = Some(cx.waker().clone()),
    }
}
