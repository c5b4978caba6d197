//! The control, QPACK encoder and QPACK decoder streams that we write (RFC 9114 section 6.2).

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::Connection;
use super::outbox::Outbox;
use crate::error::{Code, ConnectionError};
use crate::frame::{self, CONTROL_STREAM, DECODER_STREAM, ENCODER_STREAM};
use crate::priority::Priority;
use crate::quic::{Class, Dir, EarlyData, Quic, StreamId, put_varint};
use crate::settings::Settings;

/// A peer that leaves this much of our control and decoder streams without credit loses the connection.
pub(super) const MAX_QUEUED_INSTRUCTIONS: usize = 16 * 1024;
const BATCHES_PER_ROUND_TRIP: u32 = 5;
const LONGEST_BATCH: Duration = Duration::from_millis(100);

/// The three streams that we write.
pub(super) struct OurStreams {
    control: Critical,
    encoder: Critical,
    decoder: Critical,
    feedback: Feedback,
    /// How many bytes of instructions the encoder stream has been given.
    insert_bytes: u64,
}

/// Decoder instructions that wait for the next batch.
#[derive(Default)]
struct Feedback {
    batch: Vec<u8>,
    next: Option<Instant>,
    /// The inserts that the peer has been told of.
    inserts: u64,
    /// A stream was cancelled, which the peer may still count as blocked.
    cancelled: bool,
}

/// A stream that lives as long as the connection. It opens once the peer's limits are known.
struct Critical {
    id: Option<StreamId>,
    class: Class,
    outbox: Outbox,
}

impl OurStreams {
    pub(super) fn new(settings: &Settings) -> Self {
        let mut control = Critical::new(CONTROL_STREAM, Class::Control);
        control.outbox.push(control_frame(frame::SETTINGS, &settings.encode()));
        Self {
            control,
            encoder: Critical::new(ENCODER_STREAM, Class::Control),
            decoder: Critical::new(DECODER_STREAM, Class::Feedback { pressing: true }),
            feedback: Feedback::default(),
            insert_bytes: 0,
        }
    }

    pub(super) fn flush(&mut self, quic: &mut Quic) -> Result<(), ConnectionError> {
        // SETTINGS go with the handshake only to a client that may be ours, which waits for them. Given them that early,
        // curl on OpenSSL refers to inserts that it never sends, if a timer has fired during its handshake.
        if quic.is_handshaking()
            && !quic.peer_takes_ack_frequency()
            && quic.early_data() != EarlyData::Offered
        {
            return Ok(());
        }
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
        self.insert_bytes += inserts.len() as u64;
        self.encoder.send(quic, inserts.into());
    }

    pub(super) fn insert_bytes(&self) -> u64 {
        self.insert_bytes
    }

    /// How many of those the peer has, with none missing before them.
    pub(super) fn acknowledged_insert_bytes(&self, quic: &Quic) -> u64 {
        let backlog = self.encoder.id.and_then(|id| quic.backlog(id)).unwrap_or_default();
        self.insert_bytes.saturating_sub(backlog.unacknowledged + self.encoder.outbox.len() as u64)
    }

    pub(super) fn send_goaway(&mut self, quic: &mut Quic, first_refused: u64) {
        let mut payload = Vec::new();
        put_varint(first_refused, &mut payload);
        self.control.send(quic, control_frame(frame::GOAWAY, &payload));
    }

    pub(super) fn send_redial(&mut self, quic: &mut Quic) {
        self.control.send(quic, control_frame(frame::REDIAL, &[]));
    }

    pub(super) fn send_ration(&mut self, quic: &mut Quic, is_on: bool) {
        self.control.send(quic, control_frame(frame::RATION, &[is_on.into()]));
    }

    /// Whether the peer has all of the control stream, and so every GOAWAY.
    pub(super) fn is_control_acknowledged(&self, quic: &Quic) -> bool {
        self.control.outbox.is_empty() && self.control.id.is_some_and(|id| quic.is_acknowledged(id))
    }

    pub(super) fn send_priority_update(&mut self, quic: &mut Quic, id: StreamId, priority: Priority) {
        let mut payload = Vec::new();
        put_varint(id.into(), &mut payload);
        payload.extend(priority.to_field().as_bytes());
        self.control.send(quic, control_frame(frame::PRIORITY_UPDATE, &payload));
    }

    pub(super) fn on_cancelled(&mut self) {
        self.feedback.cancelled = true;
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
            let gap = (self.quic.rtt() / BATCHES_PER_ROUND_TRIP).min(LONGEST_BATCH);
            if let Some(id) = self.ours.decoder.id {
                let pressing = std::mem::take(&mut feedback.cancelled) || inserts > feedback.inserts;
                self.quic.classify(id, Class::Feedback { pressing });
            }
            (feedback.inserts, feedback.next) = (inserts, Some(now + gap));
            self.ours.decoder.send(&mut self.quic, std::mem::take(&mut feedback.batch).into());
        }
    }

    pub(super) fn feedback_due(&self) -> Option<Instant> {
        self.ours.feedback.next.filter(|_| !self.ours.feedback.batch.is_empty())
    }
}

fn control_frame(kind: u64, payload: &[u8]) -> Bytes {
    let mut bytes = Vec::new();
    frame::put_header(&mut bytes, kind, payload.len());
    bytes.extend_from_slice(payload);
    bytes.into()
}
