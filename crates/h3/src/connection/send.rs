//! Sends our message on a request stream: head, body and trailers (RFC 9114 section 4.1).

use std::ops::AddAssign;
use std::time::Instant;

use bytes::Bytes;

use super::ids::qpack_id;
use super::request::{Phase, Request};
use super::urgency::Intent;
use super::{Connection, Event};
use crate::burst::Guess;
use crate::config::Timeouts;
use crate::error::SendError;
use crate::message::{self, Head};
use crate::prepared::PreparedHead;
use crate::priority::Priority;
use crate::quic::{Dir, StreamId};
use crate::{Field, frame, qpack};

/// Up to this size, not even a response in a burst is made to wait for table inserts.
const SMALL_BODY_BYTES: u64 = 1024;
/// A head goes uncompressed before a body that is this many times as long. Compressing it would save a few bytes in a
/// hundred at most, and costs more time than sealing the body (journal/short-way.md).
const PLAIN_HEAD_RATIO: u64 = 16;
/// Just below the default of RFC 9218. It orders what one end sends, and the other is not told.
const BURST_URGENCY: u8 = 4;

/// A request that has been put on a stream.
#[derive(Debug, Clone, Copy)]
pub struct Sent {
    /// The stream.
    pub id: StreamId,
    /// What its head cost.
    pub header_bytes: HeaderBytes,
}

/// The size of field sections before and after compression.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HeaderBytes {
    /// Names plus values.
    pub raw: u64,
    /// The blocks, plus the encoder-stream bytes that they caused.
    pub encoded: u64,
}

impl AddAssign for HeaderBytes {
    fn add_assign(&mut self, other: Self) {
        self.raw += other.raw;
        self.encoded += other.encoded;
    }
}

/// How a response's head is compressed.
enum Coding {
    Plain,
    /// By what the connection's encoder has learned.
    Learned {
        interactive: bool,
    },
}

impl Connection {
    /// When the body that we send on this stream last advanced, unless both of its directions are over.
    pub fn uploaded_at(&self, id: StreamId) -> Option<Instant> {
        let request = self.requests.get(&id)?;
        let written_at = request.uploaded_at.or(request.opened);
        if request.is_upload() { written_at.max(self.quic.acknowledged_at(id)) } else { written_at }
    }

    /// The bytes of body that an open request has been given to send, and how many bytes wait for room in QUIC.
    pub fn queued_body(&self, id: StreamId) -> Option<(u64, u64)> {
        self.requests.get(&id).map(|request| (request.outbound.body_bytes, request.outbound.queued as u64))
    }

    /// Says how long ago 1970 began, which makes timestamps in headers shorter. Call it before each request.
    pub fn set_time(&mut self, time: std::time::Duration) {
        self.encoder.set_time(time);
    }

    /// Opens a stream and sends a request's head on it, which is the whole request if `end`. Client only.
    pub fn send_request(
        &mut self,
        now: Instant,
        fields: &[Field],
        timeouts: Timeouts,
        end: bool,
    ) -> Result<Sent, SendError> {
        self.start_request(now, fields, timeouts, end, Intent::default())
    }

    /// The same, for a client that knows more of the request.
    pub fn start_request(
        &mut self,
        now: Instant,
        fields: &[Field],
        timeouts: Timeouts,
        end: bool,
        intent: Intent,
    ) -> Result<Sent, SendError> {
        debug_assert!(!self.is_server(), "only a client sends requests");
        if self.closed.is_some() {
            return Err(SendError::Closed);
        }
        if self.is_going_away() {
            return Err(SendError::GoingAway);
        }
        let head = Head::request(fields)?;
        let length = head.body_length(false).after(0, end)?;
        self.check_size(fields)?;
        let priority = head.priority.as_deref().map(Priority::parse).unwrap_or_default();
        let judgement = self.judge(now, &head, priority, intent.guess);
        self.check_early(judgement.profile, fields, end)?;
        if self.withholds(&judgement, intent) {
            self.withheld = true;
            return Err(SendError::Blocked);
        }
        let id = self.quic.open(Dir::Bi).ok_or(SendError::Blocked)?;
        self.count_early_stream();
        let interactive = judgement.profile.is_interactive();

        let mut request = Request::new(timeouts);
        request.head_only = head.method == b"HEAD";
        request.priority = priority;
        request.outbound.length = length;
        request.outbound.size = if end { Some(0) } else { length.0 };
        if !interactive && request.outbound.size.is_some() {
            // The requests of a burst are small, but must not pass or be copied like those that someone awaits.
            // One of unknown length does neither, until it has shown itself to be a series of messages.
            request.priority.urgency.get_or_insert(BURST_URGENCY);
        }
        let tells_guess = intent.guess.is_some() && judgement.family.is_some() && self.peer_is_larkwire();
        self.open_request(now, id, request);
        self.enter(now, id, judgement);
        self.quic.classify(id, self.requests[&id].class());

        let (frame, header_bytes) = self.headers_frame(now, id, fields, interactive);
        let guess = if interactive { Guess::Interactive } else { Guess::Bulk };
        let frame = if tells_guess { [frame::of_guess(guess), &frame].concat().into() } else { frame };
        self.write(now, id, &mut [frame], if end { Phase::End } else { Phase::Body });
        Ok(Sent { id, header_bytes })
    }

    /// Sends a response's head, which is the whole response if `end`. Server only.
    ///
    /// Any number of 1xx heads may come first, each while [`Self::can_send`]. They ignore `end`.
    pub fn send_response(
        &mut self,
        now: Instant,
        id: StreamId,
        fields: &[Field],
        end: bool,
    ) -> Result<(), SendError> {
        let head = Head::response(fields)?;
        let raw = raw_size(fields);
        self.check_section(raw, fields.len())?;
        let (next, coding) = self.begin_response(id, &head, raw, end)?;
        let frame = match coding {
            Coding::Plain => self.plain_frame(&[], fields, raw),
            Coding::Learned { interactive } => self.headers_frame(now, id, fields, interactive).0,
        };
        self.write(now, id, &mut [frame], next);
        Ok(())
    }

    /// The same for a head that is `prepared` and then has the fields `added`.
    pub fn send_prepared_response(
        &mut self,
        now: Instant,
        id: StreamId,
        prepared: &PreparedHead,
        added: &[Field],
        end: bool,
    ) -> Result<(), SendError> {
        let all = || [prepared.fields(), added].concat();
        if !message::are_incidental(added) {
            return self.send_response(now, id, &all(), end);
        }
        let raw = prepared.raw_size() + raw_size(added);
        self.check_section(raw, prepared.fields().len() + added.len())?;
        let (next, coding) = self.begin_response(id, &prepared.head(), raw, end)?;
        let frame = match coding {
            Coding::Plain => self.plain_frame(prepared.lines(), added, raw),
            Coding::Learned { interactive } => self.headers_frame(now, id, &all(), interactive).0,
        };
        self.write(now, id, &mut [frame], next);
        Ok(())
    }

    /// Notes what a head of `raw` bytes says. Gives the phase that follows it, and how it is to be coded.
    fn begin_response(
        &mut self,
        id: StreamId,
        head: &Head<'_>,
        raw: usize,
        end: bool,
    ) -> Result<(Phase, Coding), SendError> {
        let request = sending(self.requests.get_mut(&id).map(Box::as_mut), Phase::Head)?;
        let next = if head.is_interim() {
            if !request.outbound.outbox.is_empty() {
                return Err(SendError::Blocked);
            }
            Phase::Head
        } else {
            request.outbound.length = head.body_length(request.head_only).after(0, end)?;
            request.outbound.size = if end { Some(0) } else { request.outbound.length.0 };
            // The backend knows its response better than the client did (RFC 9218 section 8).
            request.priority =
                head.priority.as_ref().map_or(request.priority, |field| request.priority.merge(field));
            if end { Phase::End } else { Phase::Body }
        };
        let small = request.outbound.size.is_some_and(|size| size <= SMALL_BODY_BYTES);
        let interactive = request.priority.interactive().unwrap_or(small || request.profile.is_interactive());
        let is_dwarfed = request.outbound.size.is_some_and(|size| size >= PLAIN_HEAD_RATIO * raw as u64);
        self.quic.classify(id, request.class());
        Ok((next, if is_dwarfed && !small { Coding::Plain } else { Coding::Learned { interactive } }))
    }

    /// A plain block of the `lines` that are written already, and then `fields`. Together they have `raw` bytes.
    fn plain_frame(&mut self, lines: &[u8], fields: &[Field], raw: usize) -> Bytes {
        let mut block = Vec::with_capacity(raw + 32);
        block.extend_from_slice(&qpack::PLAIN_PREFIX);
        block.extend_from_slice(lines);
        qpack::write_plain_lines(fields, &mut block);
        self.header_bytes += HeaderBytes { raw: raw as u64, encoded: block.len() as u64 };
        frame::start(frame::HEADERS, block.len(), &block)
    }

    /// Sends a chunk of the body, the last if `end`.
    ///
    /// The chunk is taken whole. For back-pressure, call this only while [`Self::can_send`].
    pub fn send_body(
        &mut self,
        now: Instant,
        id: StreamId,
        chunk: Bytes,
        end: bool,
    ) -> Result<(), SendError> {
        let request = sending(self.requests.get_mut(&id).map(Box::as_mut), Phase::Body)?;
        let outbound = &mut request.outbound;
        outbound.length = outbound.length.after(chunk.len(), end)?;
        outbound.body_bytes += chunk.len() as u64;
        if end && outbound.size.is_none() {
            outbound.size = Some(outbound.body_bytes);
            self.quic.classify(id, request.class());
        }

        let next = if end { Phase::End } else { Phase::Body };
        if chunk.is_empty() {
            self.write(now, id, &mut [], next);
        } else {
            self.write(now, id, &mut [frame::start(frame::DATA, chunk.len(), &[]), chunk], next);
        }
        Ok(())
    }

    /// Ends the message with trailers.
    pub fn send_trailers(&mut self, now: Instant, id: StreamId, fields: &[Field]) -> Result<(), SendError> {
        message::check_trailers(fields)?;
        self.check_size(fields)?;
        let request = sending(self.requests.get_mut(&id).map(Box::as_mut), Phase::Body)?;
        request.outbound.length.after(0, true)?;
        let interactive = request.profile.is_interactive();

        let (frame, _) = self.headers_frame(now, id, fields, interactive);
        self.write(now, id, &mut [frame], Phase::End);
        Ok(())
    }

    /// Whether nothing is waiting to be written on the stream. If something is, [`Event::Writable`] follows.
    ///
    /// This is true of a stream that has ended, so that the next send reports that.
    pub fn can_send(&self, id: StreamId) -> bool {
        self.requests.get(&id).is_none_or(|request| request.outbound.outbox.is_empty())
    }

    /// Hands new room to the streams that were waiting for it, in the order in which QUIC woke them.
    pub(super) fn resume_sending(&mut self, now: Instant, writable: Vec<StreamId>) {
        for id in writable {
            let Some(request) = self.requests.get_mut(&id) else { continue };
            let outbound = &mut request.outbound;
            if outbound.outbox.is_empty() {
                continue;
            }
            let progress = outbound.outbox.flush(&mut self.quic, id);
            if outbound.outbox.is_empty() && outbound.phase != Phase::End {
                self.events.push_back(Event::Writable(id));
            }
            self.after_write(now, id, progress);
        }
    }

    /// Encodes a field section. Its inserts go out first, and only if the encoder stream has credit for them.
    pub(super) fn headers_frame(
        &mut self,
        now: Instant,
        id: StreamId,
        fields: &[Field],
        interactive: bool,
    ) -> (Bytes, HeaderBytes) {
        let hints = qpack::Hints { interactive, instruction_credit: self.ours.insert_credit(&mut self.quic) };
        let (mut block, mut inserts) = (Vec::with_capacity(256), Vec::new());
        self.encoder.encode(qpack_id(id), fields, hints, &mut block, &mut inserts);
        let sizes =
            HeaderBytes { raw: raw_size(fields) as u64, encoded: (block.len() + inserts.len()) as u64 };
        self.header_bytes += sizes;
        if self.encoder.open_sections() > 0 {
            self.unacknowledged_since.get_or_insert(now);
        }
        self.ours.send_inserts(&mut self.quic, inserts);

        (frame::start(frame::HEADERS, block.len(), &block), sizes)
    }

    fn write(&mut self, now: Instant, id: StreamId, chunks: &mut [Bytes], next: Phase) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        if request.outbound.phase != Phase::Head {
            request.outbound.bytes_after_head += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        }
        request.outbound.phase = next;
        let progress = request.outbound.outbox.send(&mut self.quic, id, chunks);
        self.after_write(now, id, progress);
    }

    fn after_write(&mut self, now: Instant, id: StreamId, progress: bool) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let queued = request.outbound.outbox.len();
        let before = std::mem::replace(&mut request.outbound.queued, queued);
        self.queued = self.queued + queued - before;
        let short_and_late = request.outbound.phase == Phase::End && before > 0 && !request.is_upload();
        if progress && !short_and_late {
            request.uploaded_at = Some(now);
            self.liveness.on_upload(now, request, self.quic.side().is_client());
        }
        self.liveness.on_write(now, request, progress);
        if request.outbound.phase == Phase::End && request.outbound.outbox.is_empty() {
            request.outbound.phase = Phase::Over;
            // This fails only on a stream that the peer has stopped, which QUIC reports as an event.
            let _ = self.quic.finish(id);
            self.forget_if_over(id);
        }
    }

    /// RFC 9114 section 4.2.2.
    fn check_size(&self, fields: &[Field]) -> Result<(), SendError> {
        self.check_section(raw_size(fields), fields.len())
    }

    fn check_section(&self, raw: usize, count: usize) -> Result<(), SendError> {
        let limit = self.peer_settings.as_ref().map_or(usize::MAX, |settings| settings.section_bytes());
        if raw + 32 * count > limit { Err(SendError::TooLarge) } else { Ok(()) }
    }
}

fn sending(request: Option<&mut Request>, phase: Phase) -> Result<&mut Request, SendError> {
    request.filter(|request| request.outbound.phase == phase).ok_or(SendError::Closed)
}

pub(super) fn raw_size(fields: &[Field]) -> usize {
    fields.iter().map(|field| field.name.len() + field.value.len()).sum()
}
