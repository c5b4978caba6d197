//! What the frames of the control stream mean (RFC 9114 section 7.2, RFC 9218 section 7).

use std::time::Instant;

use super::event::Event;
use super::ids::stream_id;
use super::peer_streams::critical;
use super::{Connection, request};
use crate::error::{Code, ConnectionError};
use crate::frame::{self, FrameReader, Incoming};
use crate::priority::Priority;
use crate::profile::Urgency;
use crate::qpack;
use crate::quic::{Class, StreamId};
use crate::settings::{EarlySettings, Settings};

const MAX_CONTROL_FRAME_BYTES: u64 = 1024;

/// What has been read from the peer's control stream.
#[derive(Default)]
pub(super) struct Control {
    frames: FrameReader,
    goaway: Option<u64>,
    max_push_id: Option<u64>,
    has_redial: bool,
}

impl Control {
    pub(super) fn has_goaway(&self) -> bool {
        self.goaway.is_some()
    }
}

impl Connection {
    /// Changes the priority of an open request. A client also tells the server (RFC 9218 section 7).
    pub fn set_priority(&mut self, id: StreamId, priority: Priority) {
        let Some(request) = self.requests.get(&id) else { return };
        if priority.level() < request.priority.level() {
            self.quic.widen(id);
        }
        self.reprioritize(id, priority);
        if !self.is_server() {
            self.ours.send_priority_update(&mut self.quic, id, priority);
        }
    }

    /// The same, for its urgency alone.
    pub fn set_urgency(&mut self, id: StreamId, urgency: u8) {
        let urgency = Some(urgency.min(7));
        if let Some(request) = self.requests.get(&id) {
            self.set_priority(id, Priority { urgency, ..request.priority });
        }
    }

    /// Whether [`Event::Redial`] has come.
    pub fn is_asked_to_redial(&self) -> bool {
        self.control.has_redial
    }

    pub(super) fn read_control(&mut self, now: Instant, id: StreamId) -> Result<(), ConnectionError> {
        loop {
            let (frames, source) = (&mut self.control.frames, &mut Incoming(&mut self.quic, id));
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
                frame::REDIAL | frame::RATION => !server,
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
            let settings = Settings::decode(payload)?;
            self.check_remembered(&settings)?;
            if settings.takes_parity() {
                self.quic.allow_parity();
            }
            self.encode_for(settings.for_early_data());
            self.peer_settings = Some(settings);
            return Ok(());
        }
        if kind == frame::REDIAL {
            if !std::mem::replace(&mut self.control.has_redial, true) {
                self.events.push_back(Event::Redial);
            }
            return Ok(());
        }
        if kind == frame::RATION {
            self.on_ration(frame::take_varint(&mut payload)? != 0);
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
            frame::MAX_PUSH_ID if self.control.max_push_id.replace(id).is_none_or(|last| id >= last) => {}
            // A client's GOAWAY limits pushes, which we never send.
            frame::GOAWAY
                if self.control.goaway.replace(id).is_none_or(|last| id <= last)
                    && (names_request || self.is_server()) =>
            {
                if self.is_server() {
                    self.on_client_goaway(now);
                } else {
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

    /// Only the first call for an encoder has an effect.
    pub(super) fn encode_for(&mut self, EarlySettings { limits, takes_wide_table }: EarlySettings) {
        if takes_wide_table {
            self.encoder.allow_wide_table();
        }
        let compact = limits.compact && self.config.headers.compact;
        self.encoder.set_peer_limits(qpack::Limits { compact, ..limits });
    }

    fn on_priority_update(&mut self, id: u64, priority: Priority) {
        if id < self.next_request {
            self.reprioritize(stream_id(id), priority);
        } else {
            self.early_priorities.insert(id, priority);
        }
    }

    fn reprioritize(&mut self, id: StreamId, priority: Priority) {
        if let Some(request) = self.requests.get_mut(&id) {
            request.priority = priority;
            request.reprioritized = true;
            if let Some(level) = priority.urgency {
                request.profile.urgency = Urgency::Stated(level);
            }
        }
        // A forgotten request's response may still be waiting for its turn on the link.
        if let Some(Class::Message { size, in_burst, .. }) = self.quic.class(id) {
            self.quic.classify(id, request::class(priority, size, in_burst));
        }
    }
}
