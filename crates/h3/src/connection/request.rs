//! The state of one request, and the ways in which it ends.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;

use super::ids::qpack_id;
use super::outbox::Outbox;
use super::{Connection, Event};
use crate::burst::Family;
use crate::config::Timeouts;
use crate::error::{Cause, Code, Failure};
use crate::frame::FrameReader;
use crate::message::BodyLength;
use crate::priority::Priority;
use crate::profile::{Effect, Profile, Urgency};
use crate::qpack;
use crate::quic::{Class, StreamId};

/// A whole message with a body of up to this is no upload. Its deadline stands, however long it waits to be delivered.
const SHORT_BYTES: u64 = 16 * 1024;

/// One request stream. It is forgotten once both of its directions are over.
pub(super) struct Request {
    pub(super) inbound: Inbound,
    pub(super) outbound: Outbound,
    pub(super) timeouts: Timeouts,
    pub(super) opened: Option<Instant>,
    /// When its body last advanced.
    pub(super) uploaded_at: Option<Instant>,
    pub(super) priority: Priority,
    /// A PRIORITY_UPDATE has set `priority`, which the request's own field must not undo.
    pub(super) reprioritized: bool,
    pub(super) profile: Profile,
    /// Whether it has one of the streams that a client keeps for interactive requests, and may not be one.
    pub(super) is_kept_on_a_guess: bool,
    /// Set if its urgency is a guess.
    pub(super) family: Option<Family>,
    /// The method is HEAD, so the response has no body.
    pub(super) head_only: bool,
}

/// What a direction of the stream carries next.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Phase {
    #[default]
    Head,
    Body,
    /// Nothing but the end of the stream is left.
    End,
    Over,
}

/// The peer's message.
#[derive(Default)]
pub(super) struct Inbound {
    pub(super) phase: Phase,
    pub(super) frames: FrameReader,
    /// A header block that waits for inserts.
    pub(super) blocked: Option<Box<(qpack::Section, Bytes)>>,
    /// The stream is among the connection's unread heads.
    pub(super) deferred: bool,
    pub(super) length: BodyLength,
    /// The application has asked for more of the body and got nothing.
    pub(super) starved: bool,
    pub(super) deadline: Option<Instant>,
}

/// Our message.
#[derive(Default)]
pub(super) struct Outbound {
    pub(super) phase: Phase,
    pub(super) outbox: Outbox,
    pub(super) length: BodyLength,
    /// The size of the body, once known.
    pub(super) size: Option<u64>,
    pub(super) body_bytes: u64,
    /// The length of the frames that have been given to send since the final head.
    pub(super) bytes_after_head: u64,
    /// The outbox's share of [`Connection::queued_bytes`].
    pub(super) queued: usize,
    /// Set while the outbox waits.
    pub(super) deadline: Option<Instant>,
}

impl Request {
    pub(super) fn new(timeouts: Timeouts) -> Self {
        Self {
            inbound: Inbound::default(),
            outbound: Outbound::default(),
            timeouts,
            opened: None,
            uploaded_at: None,
            priority: Priority::default(),
            reprioritized: false,
            profile: Profile { urgency: Urgency::SeemsInteractive, effect: Effect::Write },
            is_kept_on_a_guess: false,
            family: None,
            head_only: false,
        }
    }

    pub(super) fn is_upload(&self) -> bool {
        self.outbound.body_bytes > SHORT_BYTES
    }

    pub(super) fn class(&self) -> Class {
        class(self.priority, self.outbound.size, !self.profile.is_interactive())
    }
}

impl Inbound {
    /// Memory taken by a header block that is partial or blocked.
    pub(super) fn held(&self) -> usize {
        self.frames.held() + self.blocked.as_ref().map_or(0, |blocked| blocked.1.len())
    }
}

pub(super) fn class(priority: Priority, size: Option<u64>, in_burst: bool) -> Class {
    Class::Message { urgency: priority.urgency, incremental: priority.incremental, size, in_burst }
}

impl Connection {
    /// Whether a request has a direction that is not over.
    pub fn is_open(&self, id: StreamId) -> bool {
        self.requests.contains_key(&id)
    }

    /// Gives a request up, in both directions. It stops using the link at once, unless it is a third party's write. That
    /// client first gets the head of the response, or a [502](Self::set_stand_in).
    pub fn cancel(&mut self, id: StreamId) {
        self.abort(id, Code::REQUEST_CANCELLED);
    }

    /// Tells the client that a request was not processed, so that it may be sent again. Server only.
    pub fn reject(&mut self, id: StreamId) {
        debug_assert!(self.is_server(), "RFC 9114 section 4.1.1: only a server rejects");
        self.abort(id, Code::REQUEST_REJECTED);
    }

    /// Discards the rest of the peer's message, and asks it to send no more. Our own message goes on.
    ///
    /// A third-party client's upload of a stated length is let run instead. Chromium reads no response until its
    /// upload has ended, and never learns of that end if STOP_SENDING finds it waiting for credit.
    pub fn stop_receiving(&mut self, id: StreamId) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let inbound =
            std::mem::replace(&mut request.inbound, Inbound { phase: Phase::Over, ..Inbound::default() });
        self.decline(id, &inbound);
        self.forget_if_over(id);
    }

    fn decline(&mut self, id: StreamId, inbound: &Inbound) {
        let is_third_party =
            self.is_server() && !self.peer_settings.as_ref().is_some_and(|it| it.decoder_limits().compact);
        if is_third_party && inbound.phase == Phase::Body && inbound.length.0.is_some() {
            self.cancel_blocks(id, inbound);
            self.discard(id);
        } else {
            self.abandon(id, inbound, Code::NO_ERROR);
        }
    }

    /// Drops what has arrived on a stream whose message is no longer wanted.
    pub(super) fn discard(&mut self, id: StreamId) {
        while let Ok(Some(_)) = self.quic.read(id, usize::MAX) {}
    }

    /// Ends a request that went wrong, and tells the application if it knows of the request.
    pub(super) fn fail(&mut self, id: StreamId, code: Code, failure: Failure) {
        let Some(request) = self.requests.get(&id) else { return };
        if !self.is_server() || request.inbound.phase != Phase::Head {
            self.events.push_back(Event::Failed { id, failure });
        }
        self.abort(id, code);
    }

    /// The peer sent STOP_SENDING.
    pub(super) fn on_stopped(&mut self, id: StreamId, code: Code) {
        // A client repeats the code (RFC 9000 section 3.5), or a server that only declined the upload could
        // take the reset for a cancellation and drop its response.
        let answer = if self.is_server() { self.giving_up_code(id) } else { code };
        if self.is_server() {
            self.fail(id, answer, Failure::unknown(Cause::Reset(code)));
        } else {
            // An unknown code means no error (RFC 9114 section 9).
            if code.is_known() && ![Code::NO_ERROR, Code::REQUEST_CANCELLED].contains(&code) {
                self.events.push_back(Event::UploadFailed(id));
            }
            self.stop_sending(id);
        }
        // Also for a forgotten request: a cancelled response may lie whole in QUIC's send buffer.
        self.quic.reset(id, answer.into());
    }

    /// Drops the rest of our message, and tells the application if there was any.
    pub(super) fn stop_sending(&mut self, id: StreamId) {
        if let Some(request) = self.requests.get_mut(&id)
            && request.outbound.phase != Phase::Over
        {
            self.queued -= request.outbound.queued;
            request.outbound = Outbound { phase: Phase::Over, ..Outbound::default() };
            self.events.push_back(Event::SendStopped(id));
            self.forget_if_over(id);
        }
    }

    /// The code for a request that we give up. A server can vouch for one whose head it never delivered.
    pub(super) fn giving_up_code(&self, id: StreamId) -> Code {
        let undelivered = self.requests.get(&id).is_some_and(|request| request.inbound.phase == Phase::Head);
        if self.is_server() && undelivered { Code::REQUEST_REJECTED } else { Code::REQUEST_CANCELLED }
    }

    pub(super) fn forget_if_over(&mut self, id: StreamId) {
        let over = |r: &Request| r.inbound.phase == Phase::Over && r.outbound.phase == Phase::Over;
        if self.requests.get(&id).is_some_and(|request| over(request)) {
            self.forget(id);
        }
    }

    /// Every request that is given up passes here.
    fn abort(&mut self, id: StreamId, code: Code) {
        let Some(request) = self.forget(id) else { return };
        // A rejected request has not run, and a malformed one is its client's own doing.
        let is_ours_to_explain = code != Code::REQUEST_REJECTED && code != Code::MESSAGE_ERROR;
        if is_ours_to_explain && self.owes_a_head(id, &request) {
            self.decline(id, &request.inbound);
            self.break_off(id, request.outbound, code);
        } else {
            self.abandon(id, &request.inbound, code);
            self.quic.reset(id, code.into());
        }
    }

    /// Stops reading before the end of the stream.
    fn abandon(&mut self, id: StreamId, inbound: &Inbound, code: Code) {
        if inbound.phase == Phase::Over {
            return;
        }
        self.quic.stop(id, code.into());
        self.cancel_blocks(id, inbound);
    }

    /// Blocks that we will never read would pin their entries for good (RFC 9204 section 2.2.2.2).
    fn cancel_blocks(&mut self, id: StreamId, inbound: &Inbound) {
        self.decoder.cancel(qpack_id(id));
        self.ours.on_cancelled();
        self.set_held(self.held - inbound.held());
    }

    fn forget(&mut self, id: StreamId) -> Option<Box<Request>> {
        let request = self.requests.remove(&id)?;
        self.queued -= request.outbound.queued;
        self.release_withheld(&request);
        self.on_request_over(id, &request);
        if self.requests.is_empty() {
            // Most clients are idle most of the time, so a burst's memory must not outlive it.
            self.requests.shrink_to(2);
            self.events.shrink_to(4);
            self.unread_heads = VecDeque::new();
        }
        Some(request)
    }
}
