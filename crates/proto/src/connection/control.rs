//! The unidirectional streams: control, QPACK encoder and QPACK decoder (RFC 9114 section 6.2).

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::outbox::Outbox;
use super::{Connection, request};
use crate::error::{Code, ConnectionError};
use crate::frame::{self, FrameReader, Halt, Incoming, Source, VarintReader};
use crate::priority::Priority;
use crate::qpack;
use crate::quic::{Class, Dir, Quic, StreamId, VarInt};
use crate::settings::Settings;

const CONTROL_STREAM: u8 = 0x00;
const PUSH_STREAM: u8 = 0x01;
const ENCODER_STREAM: u8 = 0x02;
const DECODER_STREAM: u8 = 0x03;

/// A peer that leaves this much of our control and decoder streams without credit loses the connection.
pub(crate) const MAX_QUEUED_INSTRUCTIONS: usize = 16 * 1024;
const BATCHES_PER_ROUND_TRIP: u32 = 5;
const LONGEST_BATCH: Duration = Duration::from_millis(100);
const MAX_CONTROL_FRAME_BYTES: u64 = 1024;

/// The three streams that we write.
pub(super) struct OurStreams {
    control: Critical,
    encoder: Critical,
    decoder: Critical,
    feedback: Feedback,
}

/// Decoder instructions that wait for the next batch.
#[derive(Default)]
struct Feedback {
    batch: Vec<u8>,
    next: Option<Instant>,
    /// The inserts that the peer has been told of.
    inserts: u64,
}

/// A stream that lives as long as the connection. It opens once the peer's limits are known.
struct Critical {
    id: Option<StreamId>,
    class: Class,
    outbox: Outbox,
}

/// The streams that the peer writes.
#[derive(Default)]
pub(super) struct PeerStreams {
    /// Streams whose type has not fully arrived. QUIC's stream limit bounds them.
    untyped: Vec<(StreamId, VarintReader)>,
    control: Option<StreamId>,
    encoder: Option<StreamId>,
    decoder: Option<StreamId>,
    frames: FrameReader,
    goaway: Option<u64>,
    max_push_id: Option<u64>,
}

impl OurStreams {
    pub(super) fn new(settings: &Settings) -> Self {
        let mut control = Critical::new(CONTROL_STREAM, Class::Control);
        control.outbox.push(control_frame(frame::SETTINGS, &settings.encode()));
        Self {
            control,
            encoder: Critical::new(ENCODER_STREAM, Class::Control),
            decoder: Critical::new(DECODER_STREAM, Class::Feedback),
            feedback: Feedback::default(),
        }
    }

    pub(super) fn flush(&mut self, quic: &mut Quic) -> Result<(), ConnectionError> {
        for stream in [&mut self.control, &mut self.encoder, &mut self.decoder] {
            stream.flush(quic);
        }
        if self.control.outbox.memory_bytes() + self.decoder.outbox.memory_bytes() > MAX_QUEUED_INSTRUCTIONS {
            let reason = "the control or decoder stream has had no credit for too long";
            return Err(ConnectionError::violation(Code::EXCESSIVE_LOAD, reason));
        }
        Ok(())
    }

    /// How many bytes of inserts can be written at once. The encoder stays within it, so nothing queues.
    pub(super) fn insert_credit(&self, quic: &mut Quic) -> usize {
        self.encoder.id.filter(|_| self.encoder.outbox.is_empty()).map_or(0, |id| quic.credit(id))
    }

    pub(super) fn send_inserts(&mut self, quic: &mut Quic, inserts: Vec<u8>) {
        self.encoder.send(quic, inserts.into());
    }

    pub(super) fn send_goaway(&mut self, quic: &mut Quic, first_refused: u64) {
        let mut payload = Vec::new();
        frame::put_varint(&mut payload, first_refused);
        self.control.send(quic, control_frame(frame::GOAWAY, &payload));
    }

    pub(super) fn open_streams(&self) -> usize {
        [&self.control, &self.encoder, &self.decoder].iter().filter(|stream| stream.id.is_some()).count()
    }
}

impl Critical {
    fn new(kind: u8, class: Class) -> Self {
        let mut outbox = Outbox::default();
        outbox.push(vec![kind].into());
        Self { id: None, class, outbox }
    }

    fn send(&mut self, quic: &mut Quic, bytes: Bytes) {
        match self.id {
            _ if bytes.is_empty() => {}
            Some(id) => drop(self.outbox.send(quic, id, &mut [bytes])),
            None => self.outbox.push(bytes),
        }
    }

    fn flush(&mut self, quic: &mut Quic) {
        if self.outbox.is_empty() {
            return;
        }
        self.id = self.id.or_else(|| quic.open(Dir::Uni).inspect(|&id| quic.classify(id, self.class)));
        if let Some(id) = self.id {
            self.outbox.flush(quic, id);
        }
    }
}

impl Connection {
    /// Changes the priority of an open request. A client also tells the server (RFC 9218 section 7).
    pub fn set_priority(&mut self, id: StreamId, priority: Priority) {
        if !self.requests.contains_key(&id) {
            return;
        }
        self.reprioritize(id, priority);
        if !self.is_server() {
            let mut payload = Vec::new();
            frame::put_varint(&mut payload, id.into());
            payload.extend(priority.to_field().as_bytes());
            self.ours.control.send(&mut self.quic, control_frame(frame::PRIORITY_UPDATE, &payload));
        }
    }

    /// Writes what the decoder has to tell the peer's encoder: new inserts at once, the rest in batches.
    ///
    /// The decoder stream is ordered. With a packet for each block, one of them would nearly always be
    /// lost, and news of an insert would queue behind it.
    pub(super) fn send_feedback(&mut self, now: Instant) {
        let (feedback, inserts) = (&mut self.ours.feedback, self.decoder.insert_count());
        self.decoder.take_instructions(&mut feedback.batch);
        if !feedback.batch.is_empty()
            && (inserts > feedback.inserts || feedback.next.is_none_or(|next| next <= now))
        {
            let gap = (self.quic.stats().rtt / BATCHES_PER_ROUND_TRIP).min(LONGEST_BATCH);
            (feedback.inserts, feedback.next) = (inserts, Some(now + gap));
            self.ours.decoder.send(&mut self.quic, std::mem::take(&mut feedback.batch).into());
        }
    }

    pub(super) fn feedback_due(&self) -> Option<Instant> {
        self.ours.feedback.next.filter(|_| !self.ours.feedback.batch.is_empty())
    }

    /// Takes in the peer's new streams, and reads whatever inserts have arrived.
    pub(super) fn read_peer_streams(&mut self, now: Instant) -> Result<(), ConnectionError> {
        while let Some(id) = self.quic.accept(Dir::Uni) {
            self.peers.untyped.push((id, VarintReader::default()));
            self.read_peer_stream(now, id)?;
        }
        self.peers.encoder.map_or(Ok(()), |id| self.read_peer_stream(now, id))
    }

    pub(super) fn read_peer_stream(&mut self, now: Instant, id: StreamId) -> Result<(), ConnectionError> {
        if let Some(index) = self.peers.untyped.iter().position(|(untyped, _)| *untyped == id) {
            let kind = self.peers.untyped[index].1.read(&mut Incoming(&mut self.quic, id));
            if kind == Err(Halt::Pending) {
                return Ok(());
            }
            self.peers.untyped.swap_remove(index);
            // A stream may end before its type has arrived.
            let Ok(kind) = kind else { return Ok(()) };
            self.assign(id, kind)?;
        }

        if Some(id) == self.peers.control {
            self.read_control(now, id)?;
        } else if Some(id) == self.peers.decoder {
            while let Some(bytes) = critical(Incoming(&mut self.quic, id).read(usize::MAX))? {
                self.encoder.on_decoder_stream(&bytes)?;
                self.unacknowledged_since = (self.encoder.open_sections() > 0).then_some(now);
            }
        } else if Some(id) == self.peers.encoder {
            while let Some(bytes) = critical(Incoming(&mut self.quic, id).read(usize::MAX))? {
                self.decoder.on_encoder_stream(&bytes)?;
                self.received_header_bytes.encoded += bytes.len() as u64;
                self.note_decoder_peaks();
            }
            while let Some(qpack::StreamId(unblocked)) = self.decoder.next_unblocked() {
                self.on_readable(now, stream_id(unblocked))?;
            }
        }
        Ok(())
    }

    fn assign(&mut self, id: StreamId, kind: u64) -> Result<(), ConnectionError> {
        let slot = match u8::try_from(kind) {
            Ok(CONTROL_STREAM) => &mut self.peers.control,
            Ok(ENCODER_STREAM) => &mut self.peers.encoder,
            Ok(DECODER_STREAM) => &mut self.peers.decoder,
            Ok(PUSH_STREAM) => {
                let code = if self.is_server() { Code::STREAM_CREATION_ERROR } else { Code::ID_ERROR };
                return Err(ConnectionError::violation(code, "push was never allowed"));
            }
            _ => {
                let _ = self.quic.recv_stream(id).stop(Code::STREAM_CREATION_ERROR.into());
                return Ok(());
            }
        };
        match slot.replace(id) {
            None => Ok(()),
            Some(_) => Err(ConnectionError::violation(
                Code::STREAM_CREATION_ERROR,
                "a critical stream was opened twice",
            )),
        }
    }

    fn read_control(&mut self, now: Instant, id: StreamId) -> Result<(), ConnectionError> {
        loop {
            let (frames, source) = (&mut self.peers.frames, &mut Incoming(&mut self.quic, id));
            let first = self.peer_settings.is_none();
            let Some(next) = critical(if first { frames.peek_any(source) } else { frames.peek(source) })?
            else {
                return Ok(());
            };
            let server = source.0.side().is_server();
            let allowed = match next.kind {
                frame::SETTINGS => first,
                _ if first => {
                    return Err(ConnectionError::violation(
                        Code::MISSING_SETTINGS,
                        "SETTINGS must come first",
                    ));
                }
                frame::GOAWAY | frame::CANCEL_PUSH => true,
                frame::MAX_PUSH_ID | frame::PRIORITY_UPDATE | frame::PRIORITY_UPDATE_PUSH => server,
                _ => false,
            };
            if !allowed {
                return Err(ConnectionError::violation(
                    Code::FRAME_UNEXPECTED,
                    "a frame is out of place on the control stream",
                ));
            }
            if next.length > MAX_CONTROL_FRAME_BYTES {
                return Err(ConnectionError::violation(
                    Code::EXCESSIVE_LOAD,
                    "a control frame is over 1,024 bytes",
                ));
            }
            let Some(payload) = critical(frames.payload(source))? else { return Ok(()) };
            self.on_control_frame(now, next.kind, &payload)?;
        }
    }

    fn on_control_frame(
        &mut self,
        now: Instant,
        kind: u64,
        mut payload: &[u8],
    ) -> Result<(), ConnectionError> {
        if kind == frame::SETTINGS {
            let settings = self.peer_settings.insert(Settings::decode(payload)?);
            if settings.takes_parity() {
                self.quic.allow_parity();
            }
            let limits = settings.decoder_limits();
            self.encoder.set_peer_limits(qpack::Limits {
                compact: limits.compact && self.config.headers.compact,
                ..limits
            });
            return Ok(());
        }
        let id = frame::take_varint(&mut payload)?;
        let names_request = id.is_multiple_of(4);
        // No stream limit that we have given reaches this far (RFC 9218 section 7.2).
        let out_of_reach = self.next_request + 4 * u64::from(self.config.quic.bidi_streams);
        match kind {
            frame::PRIORITY_UPDATE if names_request && id < out_of_reach => {
                self.on_priority_update(id, Priority::parse(payload))
            }
            frame::GOAWAY | frame::MAX_PUSH_ID | frame::CANCEL_PUSH if !payload.is_empty() => {
                return Err(ConnectionError::violation(
                    Code::FRAME_ERROR,
                    "a frame is longer than its fields",
                ));
            }
            frame::MAX_PUSH_ID if self.peers.max_push_id.replace(id).is_none_or(|last| id >= last) => {}
            // A client's GOAWAY limits pushes, which we never send.
            frame::GOAWAY
                if self.peers.goaway.replace(id).is_none_or(|last| id <= last)
                    && (names_request || self.is_server()) =>
            {
                if !self.is_server() {
                    self.on_goaway(now, id);
                }
            }
            _ => {
                return Err(ConnectionError::violation(
                    Code::ID_ERROR,
                    "a control frame names an impossible ID",
                ));
            }
        }
        Ok(())
    }

    fn on_priority_update(&mut self, id: u64, priority: Priority) {
        if id < self.next_request {
            self.reprioritize(stream_id(id), priority);
        } else {
            self.early_priorities.insert(id, priority);
        }
    }

    fn reprioritize(&mut self, id: StreamId, priority: Priority) {
        // A forgotten request's response may still be waiting for its turn on the link.
        let size = self.requests.get_mut(&id).and_then(|request| {
            (request.priority, request.reprioritized) = (priority, true);
            request.outbound.size
        });
        self.quic.classify(id, request::class(priority, size));
    }
}

pub(super) fn critical_stream_closed() -> ConnectionError {
    ConnectionError::violation(
        Code::CLOSED_CRITICAL_STREAM,
        "the control stream or a QPACK stream was closed",
    )
}

/// The outcome of a read from a stream that must never end.
fn critical<T>(read: Result<T, Halt>) -> Result<Option<T>, ConnectionError> {
    match read {
        Ok(value) => Ok(Some(value)),
        Err(Halt::Pending) => Ok(None),
        Err(_) => Err(critical_stream_closed()),
    }
}

fn control_frame(kind: u64, payload: &[u8]) -> Bytes {
    let mut bytes = Vec::new();
    frame::put_header(&mut bytes, kind, payload.len());
    bytes.extend_from_slice(payload);
    bytes.into()
}

fn stream_id(id: u64) -> StreamId {
    VarInt::from_u64(id).expect("the ID came from a varint").into()
}
