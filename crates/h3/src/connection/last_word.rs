//! A server ends no write in silence.
//!
//! A browser takes a stream or a connection that ends before any head for a request that was never sent, and sends it
//! again. So a write that may have run first gets its head, or else a 502. The reset or the close waits until the client
//! has acknowledged that, and has had time to read it. Larkwire's own client takes any reset for an unknown outcome,
//! and is spared the wait.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::Connection;
use super::outbox::Outbox;
use super::request::{Outbound, Phase, Request};
use crate::error::Code;
use crate::quic::{ReadError, StreamId};
use crate::{Field, frame};

/// The longest that a server's [close](Connection::close) waits for a client to hear of its writes.
pub const LAST_WORD_TIME: Duration = Duration::from_secs(3);
/// Chromium reads no head until its upload has ended. So a reset also waits for that, until the upload pauses this long.
const UPLOAD_PAUSE: Duration = Duration::from_secs(5);
/// Chromium acknowledges a head at once, and queues a task that reads it. An end that comes before that task has run
/// discards the head. No frame says that a head has been read, so the end waits this long after the acknowledgement.
const READING_TIME: Duration = Duration::from_millis(500);

/// The 502 that a write gets if it is given up before its own head.
#[derive(Debug, Default, Clone, Copy)]
pub struct StandIn {
    /// Names and values, apart from the status and the length.
    pub fields: &'static [(&'static str, &'static str)],
    /// The body.
    pub text: &'static str,
}

/// A write that has been given up, and whose client may not have a head yet.
pub(super) struct LastWord {
    id: StreamId,
    /// What QUIC has yet to take of the bytes that must arrive.
    outbox: Outbox,
    /// How many bytes at the end of the stream need not arrive.
    spare_bytes: u64,
    /// The head cannot be decoded until this much of the encoder stream has arrived.
    insert_bytes: u64,
    ending: Ending,
}

#[derive(Clone, Copy)]
enum Ending {
    /// The stream carries a whole response.
    Finish,
    /// Its response has broken off.
    Reset { code: Code, awaits_upload_until: Option<Instant> },
    /// The same, once the client has the head. It may have stalled before reading it, so it is pinged `at` this time.
    PingAt { code: Code, at: Instant },
    /// It has yet to show that it has run since then.
    Pinged { code: Code, at: Instant },
    /// It has, and may be reading the head now.
    ResetAt { code: Code, at: Instant },
}

impl Connection {
    /// Sets what the 502 of a write that is given up says. Server only.
    pub fn set_stand_in(&mut self, stand_in: &'static StandIn) {
        self.stand_in = Some(stand_in);
    }

    /// Whether the client would repeat this request, which may have run, if it ended with no head.
    pub(super) fn owes_a_head(&self, id: StreamId, request: &Request) -> bool {
        let may_have_run = request.inbound.phase != Phase::Head && !request.profile.is_read();
        self.is_server() && may_have_run && !self.peer_is_larkwire() && self.quic.backlog(id).is_some()
    }

    /// Ends our side of a request that has been forgotten, in place of a reset with `code`.
    pub(super) fn break_off(&mut self, id: StreamId, outbound: Outbound, code: Code) {
        let now = self.liveness.last_contact();
        let mut outbox = outbound.outbox;
        let mut spare_bytes = outbound.bytes_after_head;
        let ending = if outbound.phase == Phase::Head {
            debug_assert_eq!(spare_bytes, 0);
            let mut response = self.stand_in_response(now, id);
            outbox.send(&mut self.quic, id, &mut response);
            Ending::Finish
        } else {
            spare_bytes -= outbox.drop_last(spare_bytes);
            let awaits_upload_until = self.is_uploading(id).then_some(now + UPLOAD_PAUSE);
            Ending::Reset { code, awaits_upload_until }
        };
        let insert_bytes = self.ours.insert_bytes();
        self.last_words.push(LastWord { id, outbox, spare_bytes, insert_bytes, ending });
        self.tend_last_words(now);
    }

    /// More has come of an upload that is being thrown away.
    pub(super) fn on_discarded(&mut self, now: Instant, id: StreamId) {
        let word = self.last_words.iter_mut().find(|word| word.id == id);
        if let Some(LastWord { ending: Ending::Reset { awaits_upload_until: Some(until), .. }, .. }) = word {
            *until = now + UPLOAD_PAUSE;
        }
    }

    pub(super) fn last_words_due(&self) -> Option<Instant> {
        let due = |word: &LastWord| match word.ending {
            Ending::Finish | Ending::Pinged { .. } => None,
            Ending::Reset { awaits_upload_until, .. } => awaits_upload_until,
            Ending::PingAt { at, .. } | Ending::ResetAt { at, .. } => Some(at),
        };
        let is_last_wait = self.is_closing() && !self.has_untold_writes();
        let close = if is_last_wait { self.answers_read_by() } else { None };
        self.last_words.iter().filter_map(due).chain(close).min()
    }

    /// Writes what has found room, and ends the streams whose heads have arrived.
    pub(super) fn tend_last_words(&mut self, now: Instant) {
        if self.last_words.is_empty() {
            return;
        }
        let mut words = std::mem::take(&mut self.last_words);
        words.retain_mut(|word| !self.deliver(now, word));
        self.last_words = words;
    }

    /// Whether a close now could leave a client with no head for one of its writes.
    pub(super) fn owes_last_words(&self, now: Instant) -> bool {
        let is_to_third_party = self.is_server() && !self.peer_is_larkwire() && !self.quic.is_closed();
        is_to_third_party && (self.has_untold_writes() || self.may_be_reading(now))
    }

    /// Whether a third party may have acknowledged the answer to a write, and not yet read it.
    pub(super) fn may_be_reading(&self, now: Instant) -> bool {
        !self.peer_is_larkwire() && self.answers_read_by().is_some_and(|time| now < time)
    }

    /// When the client will have read the answers to writes that it has acknowledged.
    fn answers_read_by(&self) -> Option<Instant> {
        (!self.answered_writes.is_empty()).then(|| self.quic.answered_at() + READING_TIME)
    }

    fn has_untold_writes(&self) -> bool {
        !self.last_words.is_empty()
            || self.requests.iter().any(|(&id, request)| self.owes_a_head(id, request))
            || self.answered_writes.iter().any(|&id| self.quic.is_delivering(id))
    }

    /// Says whether there is nothing left to do for it.
    fn deliver(&mut self, now: Instant, word: &mut LastWord) -> bool {
        let id = word.id;
        // The client has stopped the stream, so it knows.
        let Some(backlog) = self.quic.backlog(id) else { return true };
        let was_written = word.outbox.is_empty();
        word.outbox.flush(&mut self.quic, id);
        let has_arrived = was_written
            && backlog.unacknowledged <= word.spare_bytes
            && self.ours.acknowledged_insert_bytes(&self.quic) >= word.insert_bytes;
        match &mut word.ending {
            Ending::Finish => {
                if word.outbox.is_empty() {
                    // This fails only if it has been done already.
                    let _ = self.quic.finish(id);
                }
                if has_arrived {
                    self.note_answered_write(id);
                }
                has_arrived
            }
            Ending::Reset { code, awaits_upload_until } => {
                awaits_upload_until.take_if(|until| *until <= now || !self.is_uploading(id));
                if has_arrived && awaits_upload_until.is_none() {
                    word.ending = Ending::PingAt { code: *code, at: now + READING_TIME / 2 };
                }
                false
            }
            Ending::PingAt { code, at } => {
                if *at <= now {
                    self.quic.ping();
                    word.ending = Ending::Pinged { code: *code, at: now };
                }
                false
            }
            Ending::Pinged { code, at } => {
                if self.quic.answered_at() > *at {
                    word.ending = Ending::ResetAt { code: *code, at: now + READING_TIME / 2 };
                }
                false
            }
            Ending::ResetAt { code, at } => {
                let is_due = *at <= now;
                if is_due {
                    self.quic.reset(id, (*code).into());
                }
                is_due
            }
        }
    }

    fn is_uploading(&mut self, id: StreamId) -> bool {
        matches!(self.quic.peek(id), Ok(Some(_)) | Err(ReadError::Blocked))
    }

    fn stand_in_response(&mut self, now: Instant, id: StreamId) -> [Bytes; 2] {
        let StandIn { fields, text } = self.stand_in.copied().unwrap_or_default();
        let mut head =
            vec![Field::new(":status", "502"), Field::new("content-length", text.len().to_string())];
        head.extend(fields.iter().map(|&(name, value)| Field::new(name, value)));
        let size = Some(text.len() as u64);
        self.quic.classify(id, super::request::class(Default::default(), size, false));
        let (head, _) = self.headers_frame(now, id, &head, true);
        [head, frame::start(frame::DATA, text.len(), text.as_bytes())]
    }
}
