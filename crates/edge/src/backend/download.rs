//! A response's body on its way from a backend. It is read only as fast as it is asked for.
//!
//! Like a call, it is a record that its holder polls, when its waker says so and at its deadline.

use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::HeaderMap;
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire_h3::Timeouts;
use larkwire_runtime::{Body, BoxError};
use larkwire_server::Hold;
use tokio::time::{Sleep, sleep_until};

use super::alarm;
use super::connection::Connection;
use super::early::Early;
use super::late_upload::{LateUpload, Link, stalled};
use super::transport::{Reach, within_limits};
use super::upstream::{Afterwards, Slot};
use crate::headers::Removed;
use crate::progress::{Progress, Stall};

type Piece = Result<Option<Frame<Bytes>>, BoxError>;

pub(crate) enum ReplyBody {
    /// It came with the head, and is in memory of exactly its size.
    Whole(Bytes),
    /// It holds the connection and the slot until it ends.
    Coming(Box<Download>),
}

pub(crate) struct Download {
    /// What came while the request was still being written.
    start: Body,
    /// What has been read since, and not yet passed on.
    next: Option<Result<Frame<Bytes>, BoxError>>,
    /// `None` once the body has ended.
    source: Option<Link>,
    plan: Plan,
    puts_upload_at_risk: bool,
    _read_ahead: Option<Hold>,
    /// Runs while the backend is the one being waited for.
    stall: Option<Stall>,
    late_upload: Option<LateUpload>,
}

/// How a body is to be passed on.
pub(super) struct Plan {
    pub(super) length: Length,
    /// For its trailers.
    pub(super) removed: Removed,
    pub(super) rest: Rest,
    pub(super) afterwards: Afterwards,
    /// It is a payment's, which is read to its end whatever its client does.
    pub(super) outlasts_client: bool,
    /// That of the request's body.
    pub(super) progress: Progress,
    pub(super) body_timeout: Duration,
    pub(super) timeouts: Timeouts,
    pub(super) reach: Reach,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Length {
    Stated,
    /// To an HTTP/1.1 client the last byte of a length is the end, and nothing can then tell it of a failed upload.
    Withheld,
}

/// What becomes of the rest of a request when its response has ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rest {
    /// The backend has refused the request (RFC 9112 section 9.5).
    Dropped,
    /// It is a gRPC call, whose status says what arrived, and which the client may keep open.
    Sent,
    /// The response does not end before it.
    Awaited,
}

/// Why [`Download::poll_fill`] has stopped.
pub(crate) enum Filled {
    Whole,
    /// There is more than the block has capacity for.
    Full,
    /// The block has all of the data, and these end the body.
    Trailers(HeaderMap),
}

/// A download with a timer of its own, which reads as much as its client has room for.
struct Timed {
    download: Box<Download>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Download {
    /// Most bodies arrive with their head. Those free the connection now, whatever the client does.
    pub(super) fn begin(mut connection: Connection, slot: Slot, start: Body, plan: Plan) -> ReplyBody {
        let is_uploading = connection.is_uploading();
        let may_be_cut = matches!(connection, Connection::Http2(..)) || !plan.outlasts_client;
        let read_ahead = connection.read_ahead();
        let first = connection.poll_frame(&mut Context::from_waker(Waker::noop()), || plan.reach.bytes());
        let has_ended = matches!(first, Poll::Ready(Ok(None))) || connection.has_ended();
        let puts_upload_at_risk =
            may_be_cut && !has_ended && matches!(plan.afterwards, Afterwards::MayReadBody(_));
        if has_ended && !is_uploading && start.is_end_stream() {
            let whole = match &first {
                Poll::Ready(Ok(None)) => Some(Bytes::new()),
                Poll::Ready(Ok(Some(frame))) => frame.data_ref().cloned(),
                Poll::Ready(Err(_)) | Poll::Pending => None,
            };
            if let Some(mut whole) = whole {
                plan.reach.charge(&mut whole);
                slot.finish(connection, plan.afterwards);
                return ReplyBody::Whole(whole);
            }
        }
        let link = Link::new(connection, slot, plan.afterwards);
        let late_upload =
            is_uploading.then(|| LateUpload::start(link.clone(), plan.progress.clone(), plan.body_timeout));
        let mut download =
            Self { source: Some(link), late_upload, puts_upload_at_risk, ..Self::new(start, plan) };
        if let Poll::Ready(first) = first {
            download.next = first.map(|frame| download.take_in(frame)).transpose();
        }
        if download.source.is_some() {
            download._read_ahead = download.plan.reach.count(read_ahead);
        }
        ReplyBody::Coming(Box::new(download))
    }

    /// For a response that has been held back.
    pub(super) fn after(mut early: Early, connection: Connection, slot: Slot, mut plan: Plan) -> ReplyBody {
        let start = early.tape.take();
        if let Some(whole) = start.in_memory()
            && early.has_ended()
            && early.trailers.is_none()
            && !connection.is_uploading()
        {
            let mut whole = Bytes::copy_from_slice(whole);
            plan.reach.charge(&mut whole);
            slot.finish(connection, plan.afterwards);
            return ReplyBody::Whole(whole);
        }
        early.trailers.iter_mut().for_each(|trailers| plan.removed.clean_trailers(trailers));
        Self::begin(connection, slot, start.into_body(early.trailers), plan)
    }

    /// What a backend sends after it has switched protocols.
    pub(super) fn of_tunnel(body: Body, plan: Plan) -> ReplyBody {
        ReplyBody::Coming(Box::new(Self::new(body, Plan { length: Length::Withheld, ..plan })))
    }

    fn new(start: Body, plan: Plan) -> Self {
        Self {
            start,
            next: None,
            source: None,
            plan,
            puts_upload_at_risk: false,
            _read_ahead: None,
            stall: None,
            late_upload: None,
        }
    }

    /// The limits that its client should be told.
    pub(crate) fn timeouts(&self) -> Timeouts {
        self.plan.timeouts
    }

    pub(crate) fn puts_upload_at_risk(&self) -> bool {
        self.puts_upload_at_risk
    }

    /// When to poll it again if it has not been woken.
    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.stall.as_ref().map(Stall::next_look)
    }

    /// Whether all of it has been given out, trailers too.
    pub(crate) fn has_ended(&self) -> bool {
        self.start.is_end_stream()
            && self.next.is_none()
            && self.source.is_none()
            && self.late_upload.is_none()
    }

    /// How much is still to be given out, if that is known.
    pub(crate) fn remaining(&self) -> Option<u64> {
        if self.plan.length == Length::Withheld {
            return None;
        }
        let next = self.next.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        let unread = self.source.as_ref().map_or(Some(0), |link| link.with(|it| it.remaining()))?;
        Some(self.start.size_hint().lower() + next as u64 + unread)
    }

    /// Appends to `block` without growing it. From an HTTP/1.1 backend, a body with a length is read straight into it.
    pub(crate) fn poll_fill(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        block: &mut Vec<u8>,
    ) -> Poll<Result<Filled, BoxError>> {
        loop {
            if self.start.is_end_stream()
                && self.next.is_none()
                && let Some(link) = &self.source
                && link.with(|connection| connection.read_straight(cx, block))?
            {
                self.stall = None;
                continue;
            }
            let spare = block.capacity() - block.len();
            let mut data = match ready!(self.poll_within(cx, now, Some(spare)))?.map(Frame::into_data) {
                None => return Poll::Ready(Ok(Filled::Whole)),
                Some(Ok(data)) => data,
                Some(Err(end)) => {
                    return Poll::Ready(Ok(Filled::Trailers(end.into_trailers().unwrap_or_default())));
                }
            };
            block.extend_from_slice(&data.split_to(spare.min(data.len())));
            if !data.is_empty() {
                self.put_back(data);
                return Poll::Ready(Ok(Filled::Full));
            }
        }
    }

    pub(crate) fn into_body(self: Box<Self>) -> Body {
        Body::new(Timed { download: self, timer: None })
    }

    fn put_back(&mut self, data: Bytes) {
        debug_assert!(self.start.is_end_stream() && self.next.is_none(), "only a read fills a block");
        self.next = Some(Ok(Frame::data(data)));
    }

    /// With no `room`, it reads what its client has room for.
    fn poll_within(&mut self, cx: &mut Context<'_>, now: Instant, room: Option<usize>) -> Poll<Piece> {
        if !self.start.is_end_stream() {
            let frame = ready!(Pin::new(&mut self.start).poll_frame(cx)).transpose()?;
            if self.start.is_end_stream() {
                // Its file is freed now, however long the rest takes.
                self.start = Body::empty();
            }
            return Poll::Ready(Ok(frame));
        }
        let _is_under_way = self.poll_upload(cx)?;
        if self.next.is_none() {
            self.next = ready!(self.poll_backend(cx, now, room)).transpose();
        }
        // Trailers end a response too.
        if self.next.as_ref().is_none_or(|frame| frame.as_ref().is_ok_and(Frame::is_trailers)) {
            ready!(self.poll_upload(cx))?;
        }
        Poll::Ready(self.next.take().transpose())
    }

    /// Within the time limit. An upload that moves is progress too.
    fn poll_backend(&mut self, cx: &mut Context<'_>, now: Instant, room: Option<usize>) -> Poll<Piece> {
        let Some(link) = &self.source else { return Poll::Ready(Ok(None)) };
        let room = || room.map_or_else(|| self.plan.reach.bytes(), within_limits);
        if let Poll::Ready(frame) = link.with(|connection| connection.poll_frame(cx, room)) {
            self.stall = None;
            return Poll::Ready(frame.map(|frame| self.take_in(frame)));
        }
        let Plan { progress, timeouts, .. } = &self.plan;
        let stall = self.stall.get_or_insert_with(|| Stall::new(now, timeouts.body_stall));
        if stall.is_over(now, || progress.take_moved()) {
            return Poll::Ready(Err(stalled(progress).into()));
        }
        Poll::Pending
    }

    /// Cleans what the connection has given, and gives the connection back if that was the last.
    fn take_in(&mut self, mut frame: Option<Frame<Bytes>>) -> Option<Frame<Bytes>> {
        if let Some(data) = frame.as_mut().and_then(Frame::data_mut) {
            self.plan.reach.charge(data);
        }
        if let Some(trailers) = frame.as_mut().and_then(Frame::trailers_mut) {
            self.plan.removed.clean_trailers(trailers);
        }
        if let Some(link) = self.source.take_if(|link| frame.is_none() || link.with(|it| it.has_ended())) {
            link.finish();
            if let Some(upload) = &mut self.late_upload
                && self.plan.rest != Rest::Dropped
            {
                upload.go_on();
            }
            if self.plan.rest != Rest::Awaited {
                self.late_upload = None;
            }
        }
        frame
    }

    /// Ready once no upload is under way. Its failure is the response's, if that is a success or the client is at fault.
    fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        let Some(upload) = &mut self.late_upload else { return Poll::Ready(Ok(())) };
        let outcome = ready!(upload.poll(cx));
        self.late_upload = None;
        if outcome.is_err() && (self.plan.rest == Rest::Awaited || self.plan.progress.has_failed()) {
            self.source = None;
            self.next = None;
            self.stall = None;
            return Poll::Ready(outcome);
        }
        Poll::Ready(Ok(()))
    }
}

impl HttpBody for Timed {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let Self { download, timer } = self.get_mut();
        loop {
            if let Poll::Ready(piece) = download.poll_within(cx, alarm::now(), None) {
                return Poll::Ready(piece.transpose());
            }
            let Some(due) = download.deadline() else { return Poll::Pending };
            let timer = timer.get_or_insert_with(|| Box::pin(sleep_until(due.into())));
            // A timer that is early costs one poll, where moving it would cost each piece.
            if timer.is_elapsed() || timer.deadline() > due.into() {
                timer.as_mut().reset(due.into());
            }
            ready!(timer.as_mut().poll(cx));
        }
    }

    fn is_end_stream(&self) -> bool {
        self.download.has_ended()
    }

    fn size_hint(&self) -> SizeHint {
        self.download.remaining().map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}
