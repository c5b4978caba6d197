//! Reads the peer's message from a request stream (RFC 9114 section 4.1).
//!
//! Heads are read as they arrive. Bodies are read only when asked for, so an unread body keeps its
//! flow-control credit and holds its sender back.

use std::time::Instant;

use bytes::Bytes;

use super::ids::qpack_id;
use super::request::{Inbound, Phase, Request};
use super::send::{HeaderBytes, raw_size};
use super::{Connection, Event};
use crate::error::{Cause, Code, ConnectionError, Failure};
use crate::frame::{self, Frame, Halt, Incoming};
use crate::message::{self, BodyLength, Head, Malformed};
use crate::priority::Priority;
use crate::quic::{Dir, StreamId};
use crate::{Field, qpack};

/// The next part of a message, after its head.
#[derive(Debug)]
pub enum Recv {
    /// Nothing yet. [`Event::Readable`] or [`Event::Failed`] follows.
    Pending,
    /// A piece of the body, never empty.
    Body(Bytes),
    /// The trailers. Only the end is left.
    Trailers(Vec<Field>),
    /// The message is whole.
    End,
    /// The message was cut short, or was already over.
    Failed(Failure),
}

/// Why reading stopped.
enum Stop {
    Halt(Halt),
    Malformed(Malformed),
    TooLarge,
    /// A bulk request, while those are refused.
    Unwanted,
    Connection(ConnectionError),
}

impl Connection {
    /// Takes the next part of the message whose [`Event::Head`] has been delivered.
    pub fn recv(&mut self, now: Instant, id: StreamId) -> Recv {
        self.recv_at_most(now, id, usize::MAX)
    }

    /// The same, with a piece of the body cut to `max` bytes, or to one if that is zero.
    pub fn recv_at_most(&mut self, now: Instant, id: StreamId, max: usize) -> Recv {
        let phase = self.requests.get(&id).map(|request| request.inbound.phase);
        if !matches!(phase, Some(Phase::Body | Phase::End)) {
            let cause = self.closed.clone().map_or(Cause::Ended, Cause::Connection);
            return Recv::Failed(Failure::unknown(cause));
        }
        let result = match self.read_body(id, max.max(1)) {
            Ok(part) => Ok(part),
            Err(stop) => self.on_stop(now, id, stop).map_err(|error| self.terminate(now, error)),
        };
        let part = match (result, self.closed.clone()) {
            (Ok(Recv::Pending) | Err(()), Some(error)) => {
                let failure = Failure::unknown(Cause::Connection(error));
                self.fail(id, Code::REQUEST_CANCELLED, failure.clone());
                return Recv::Failed(failure);
            }
            (result, _) => result.unwrap_or(Recv::Pending),
        };
        if let Some(request) = self.requests.get_mut(&id) {
            self.liveness.on_read(now, request, matches!(part, Recv::Pending));
        }
        part
    }

    /// From now on, decodes a request's head only when [`Self::poll`] has nothing else to give. Server only.
    ///
    /// A few bytes can decode to a whole list, so otherwise the events of a few packets can take megabytes.
    pub fn decode_on_demand(&mut self) {
        self.heads_on_demand = true;
    }

    /// Adds a field with this name and value to the 431 that answers a head past the limit. Server only.
    pub fn mark_refusals(&mut self, field: &'static (&'static str, &'static str)) {
        self.refusal_mark = Some(field);
    }

    /// How many heads past the limit it has refused since the last call. Server only.
    #[inline]
    pub fn take_oversized_heads(&mut self) -> u16 {
        std::mem::take(&mut self.oversized_heads)
    }

    /// Until then, a request that its `priority` marks as bulk may be rejected with no [`Event::Head`], where
    /// that spares decoding it. [`Event::Refused`] counts it. Server only.
    pub fn refuse_bulk_until(&mut self, until: Instant) {
        self.refuses_bulk_until = Some(until);
    }

    pub(super) fn accept_requests(&mut self, now: Instant) -> Result<(), ConnectionError> {
        while let Some(id) = self.quic.accept(Dir::Bi) {
            if !self.is_server() {
                return Err(ConnectionError::violation(
                    Code::STREAM_CREATION_ERROR,
                    "a server opened a request",
                ));
            }
            self.next_request = u64::from(id) + 4;
            let mut request = Request::new(self.config.timeouts);
            if let Some(priority) = self.early_priorities.remove(&id.into()) {
                (request.priority, request.reprioritized) = (priority, true);
            }
            self.open_request(now, id, request);
            if self.shutdown.admits(id) { self.on_readable(now, id)? } else { self.reject(id) }
        }
        Ok(())
    }

    /// Bytes, a reset, or the inserts that a block waited for have arrived.
    pub(super) fn on_readable(&mut self, now: Instant, id: StreamId) -> Result<(), ConnectionError> {
        let is_behind = self.heads_on_demand && !(self.events.is_empty() && self.unread_heads.is_empty())
            || self.leaves_heads_unread();
        match self.requests.get_mut(&id).map(|request| &mut request.inbound) {
            Some(inbound) if is_behind && inbound.phase == Phase::Head => {
                if !std::mem::replace(&mut inbound.deferred, true) {
                    self.unread_heads.push_back(id);
                }
                Ok(())
            }
            Some(Inbound { phase: Phase::Over, .. }) | None if u64::from(id) < self.next_request => {
                self.discard(id);
                self.on_discarded(now, id);
                Ok(())
            }
            _ => self.read_request(now, id),
        }
    }

    /// Reads the head that has waited longest, and says whether there was one.
    pub(super) fn read_next_head(&mut self) -> bool {
        if self.leaves_heads_unread() {
            return false;
        }
        let Some(id) = self.unread_heads.pop_front().filter(|_| self.closed.is_none()) else { return false };
        if let Some(request) = self.requests.get_mut(&id) {
            request.inbound.deferred = false;
        }
        let now = self.liveness.last_contact();
        if let Err(error) = self.read_request(now, id) {
            self.terminate(now, error);
        }
        true
    }

    fn read_request(&mut self, now: Instant, id: StreamId) -> Result<(), ConnectionError> {
        let Some(request) = self.requests.get_mut(&id) else { return Ok(()) };
        let result = if let Some(code) = self.quic.received_reset(id) {
            Err(Halt::Reset(code.into()).into())
        } else if request.inbound.phase == Phase::Head {
            self.read_head(now, id)
        } else {
            if std::mem::take(&mut request.inbound.starved) {
                self.events.push_back(Event::Readable(id));
            }
            Ok(())
        };
        result.or_else(|stop| self.on_stop(now, id, stop).map(drop))
    }

    /// Charges blocks that we hold to the connection's window, as if they were still unread.
    pub(super) fn set_held(&mut self, held: usize) {
        self.quic.set_held(held);
        self.held = held;
        self.note_decoder_peaks();
    }

    pub(super) fn note_decoder_peaks(&mut self) {
        self.blocked_streams_peak = self.blocked_streams_peak.max(self.decoder.blocked_streams());
        self.decoder_bytes_peak = self.decoder_bytes_peak.max(self.decoder.memory_bytes() + self.held);
    }

    fn read_head(&mut self, now: Instant, id: StreamId) -> Result<(), Stop> {
        let server = self.is_server();
        // 1xx heads that arrive together share one head's limit, since each may expand many times over.
        let mut room = self.config.headers.section_bytes;
        loop {
            let blocked = self.request(id).inbound.blocked.is_some();
            let fields = self.read_fields(id)?;
            let head = if server { Head::request(&fields) } else { Head::response(&fields) }?;
            if head.is_interim() {
                room = room.checked_sub(fields.iter().map(Field::size).sum()).ok_or(Stop::TooLarge)?;
                self.events.push_back(Event::Interim { id, fields });
                continue;
            }

            // Looking one frame ahead spares a message with no body a round of `recv`.
            let end = self.peek(id) == Err(Halt::Finished);
            let request = self.requests.get_mut(&id).expect(OPEN);
            request.inbound.length = head.body_length(request.head_only).after(0, end)?;
            request.inbound.phase = if end { Phase::Over } else { Phase::Body };
            request.inbound.deadline = None;
            if server {
                request.head_only = head.method == b"HEAD";
                if let Some(field) = head.priority.as_ref().filter(|_| !request.reprioritized) {
                    request.priority = request.priority.merge(field);
                }
                let priority = request.priority;
                let guess = request.inbound.frames.guess;
                let judgement = self.judge(now, &head, priority, guess);
                self.enter(now, id, judgement);
                if blocked {
                    self.quic.mark_late(id);
                }
            }
            let profile = self.request(id).profile;
            self.deliver_head(Event::Head { id, fields, end, blocked, profile });
            self.forget_if_over(id);
            return Ok(());
        }
    }

    fn read_body(&mut self, id: StreamId, max: usize) -> Result<Recv, Stop> {
        loop {
            let inbound = &self.request(id).inbound;
            let (phase, length) = (inbound.phase, inbound.length);
            let next =
                if inbound.blocked.is_some() { Ok(frame::HEADERS) } else { self.peek(id).map(|f| f.kind) };
            match (next, phase) {
                (Ok(frame::DATA), Phase::Body) => {
                    if let BodyLength(Some(owed)) = length {
                        self.quic.expect(id, owed);
                    }
                    let inbound = &mut self.requests.get_mut(&id).expect(OPEN).inbound;
                    let piece = inbound.frames.piece(&mut Incoming(&mut self.quic, id), max)?;
                    inbound.length = length.after(piece.len(), false)?;
                    if !piece.is_empty() {
                        return Ok(Recv::Body(piece));
                    }
                }
                (Ok(frame::HEADERS), Phase::Body) => {
                    length.after(0, true)?;
                    let fields = self.read_fields(id)?;
                    message::check_trailers(&fields)?;
                    self.request(id).inbound.phase = Phase::End;
                    return Ok(Recv::Trailers(fields));
                }
                (Ok(kind), _) => return Err(self.unexpected(kind)),
                (Err(Halt::Finished), _) => {
                    length.after(0, true)?;
                    self.request(id).inbound.phase = Phase::Over;
                    self.forget_if_over(id);
                    return Ok(Recv::End);
                }
                (Err(halt), _) => return Err(halt.into()),
            }
        }
    }

    /// Reads and decodes the HEADERS frame that must come next.
    fn read_fields(&mut self, id: StreamId) -> Result<Vec<Field>, Stop> {
        let before = self.request(id).inbound.held();
        let result = self.read_block(id).and_then(|(section, block)| {
            if self.is_unwanted(id, &section, &block) {
                return Err(Stop::Unwanted);
            }
            let fields = self.decoder.decode(section, &block)?;
            self.received_header_bytes +=
                HeaderBytes { raw: raw_size(&fields) as u64, encoded: block.len() as u64 };
            Ok(fields)
        });
        let after = self.request(id).inbound.held();
        self.set_held(self.held - before + after);
        result
    }

    fn is_unwanted(&mut self, id: StreamId, section: &qpack::Section, block: &[u8]) -> bool {
        self.refuses_bulk_until.is_some_and(|until| self.liveness.last_contact() < until)
            && self.request(id).inbound.phase == Phase::Head
            && !self.request(id).reprioritized
            && (self.decoder.peek(section, block, b"priority"))
                .is_some_and(|field| Priority::parse(&field).interactive() == Some(false))
    }

    /// Gives a header block once all of it, and every insert that it needs, has arrived.
    fn read_block(&mut self, id: StreamId) -> Result<(qpack::Section, Bytes), Stop> {
        if let Some(blocked) = self.request(id).inbound.blocked.take() {
            if self.decoder.is_ready(&blocked.0) {
                return Ok(*blocked);
            }
            self.request(id).inbound.blocked = Some(blocked);
            return Err(Halt::Pending.into());
        }
        let Frame { kind, length } = self.peek(id)?;
        if kind != frame::HEADERS {
            return Err(self.unexpected(kind));
        }
        if length > self.config.headers.section_bytes as u64 {
            return Err(Stop::TooLarge);
        }
        let inbound = &mut self.requests.get_mut(&id).expect(OPEN).inbound;
        let block = inbound.frames.payload(&mut Incoming(&mut self.quic, id))?;
        let section =
            self.decoder.begin(qpack_id(id), &block)?.ok_or(qpack::Error::Block(qpack::Fault::Truncated))?;
        if self.decoder.is_ready(&section) {
            return Ok((section, block));
        }
        // A copy, so that a block of a few bytes does not keep its stream's buffer in memory.
        inbound.blocked = Some(Box::new((section, Bytes::copy_from_slice(&block))));
        Err(Halt::Pending.into())
    }

    /// Ends the stream or the connection with the code that the RFC gives for `stop`.
    fn on_stop(&mut self, now: Instant, id: StreamId, stop: Stop) -> Result<Recv, ConnectionError> {
        let server = self.is_server();
        let before_head = self.request(id).inbound.phase == Phase::Head;
        let (code, failure) = match stop {
            Stop::Halt(Halt::Pending) if server && before_head && self.crowds_the_window(id) => {
                self.reject(id);
                return Ok(Recv::Pending);
            }
            Stop::Halt(Halt::Pending) if self.passes_the_bound(id) => {
                (Code::EXCESSIVE_LOAD, Failure::unknown(Cause::HeadersTooLarge(self.most_held())))
            }
            Stop::Halt(Halt::Pending) => return Ok(Recv::Pending),
            Stop::Halt(Halt::Truncated) => {
                return Err(ConnectionError::violation(Code::FRAME_ERROR, "a stream ends inside a frame"));
            }
            Stop::Connection(error) => return Err(error),
            Stop::Unwanted => {
                self.reject(id);
                self.events.push_back(Event::Refused);
                return Ok(Recv::Pending);
            }
            Stop::Halt(Halt::Finished) => {
                let code = if server { Code::REQUEST_INCOMPLETE } else { Code::MESSAGE_ERROR };
                (code, Failure::unknown(Cause::Malformed(Malformed::NoHead)))
            }
            Stop::Halt(Halt::Reset(code)) => {
                // nginx also rejects requests that it has passed on, against RFC 9114 section 4.1.1.
                let vouched =
                    code == Code::REQUEST_REJECTED && !server && before_head && self.peer_is_larkwire();
                let failure = if vouched { Failure::refused } else { Failure::unknown };
                (self.giving_up_code(id), failure(Cause::Reset(code)))
            }
            Stop::Malformed(rule) => (Code::MESSAGE_ERROR, Failure::unknown(Cause::Malformed(rule))),
            Stop::TooLarge if server && before_head => {
                self.stop_receiving(id);
                self.oversized_heads = self.oversized_heads.saturating_add(1);
                let mut head = vec![Field::new(":status", "431")];
                head.extend(self.refusal_mark.map(|&(name, value)| Field::new(name, value)));
                if self.send_response(now, id, &head, true).is_err() {
                    self.reject(id);
                }
                return Ok(Recv::Pending);
            }
            Stop::TooLarge => {
                let cause = Cause::HeadersTooLarge(self.config.headers.section_bytes);
                (Code::EXCESSIVE_LOAD, Failure::unknown(cause))
            }
        };
        self.fail(id, code, failure.clone());
        Ok(Recv::Failed(failure))
    }

    /// Whether a block that waits must make way. Were partial ones to fill the first window, none might complete.
    /// Blocked ones may fill it, and get no more however far it grows.
    fn crowds_the_window(&mut self, id: StreamId) -> bool {
        let window = self.config.quic.connection_window as usize;
        let inbound = &self.request(id).inbound;
        let (waits, limit) =
            (inbound.held() > 0, if inbound.blocked.is_some() { window } else { window / 4 * 3 });
        waits && self.held > limit.max(self.config.headers.section_bytes)
    }

    /// Whether a block that waits must go, though its request may have run. Heads alone never hold so much.
    fn passes_the_bound(&mut self, id: StreamId) -> bool {
        self.request(id).inbound.held() > 0 && self.held > self.most_held()
    }

    /// What [`Config::decoder_memory_bound`](crate::Config::decoder_memory_bound) allows for blocks that wait, less
    /// the one that passes it. The receive window is no bound, as it can be widened.
    fn most_held(&self) -> usize {
        let block = self.config.headers.section_bytes;
        let first_window = self.config.quic.connection_window as usize;
        self.config.quic.receive_bytes().saturating_sub(block).max(first_window.max(block) + block)
    }

    fn unexpected(&self, kind: u64) -> Stop {
        // We never send MAX_PUSH_ID, so every push ID is too large (RFC 9114 section 7.2.5).
        let code = if kind == frame::PUSH_PROMISE && !self.is_server() {
            Code::ID_ERROR
        } else {
            Code::FRAME_UNEXPECTED
        };
        ConnectionError::violation(code, "a frame is out of place on a request stream").into()
    }

    fn peek(&mut self, id: StreamId) -> Result<Frame, Halt> {
        self.requests.get_mut(&id).expect(OPEN).inbound.frames.peek(&mut Incoming(&mut self.quic, id))
    }

    fn request(&mut self, id: StreamId) -> &mut Request {
        self.requests.get_mut(&id).expect(OPEN)
    }
}

const OPEN: &str = "a request is forgotten only after reading has stopped";

impl From<Halt> for Stop {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}

impl From<Malformed> for Stop {
    fn from(rule: Malformed) -> Self {
        Self::Malformed(rule)
    }
}

impl From<ConnectionError> for Stop {
    fn from(error: ConnectionError) -> Self {
        Self::Connection(error)
    }
}

impl From<qpack::Error> for Stop {
    fn from(error: qpack::Error) -> Self {
        match error {
            qpack::Error::SectionTooLarge => Self::TooLarge,
            error => Self::Connection(error.into()),
        }
    }
}
