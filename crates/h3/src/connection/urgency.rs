//! Tells interactive requests from bulk ones, and keeps a client's last streams for the former.

use std::time::Instant;

use super::request::Request;
use super::{Connection, Event};
use crate::burst::{Family, Guess};
use crate::message::Head;
use crate::priority::Priority;
use crate::profile::Profile;
use crate::quic::StreamId;

/// Interactive requests that an outage has bunched look like a burst, so this many siblings may use the kept streams.
const BUNCH: usize = 16;

/// What a connection makes of a new request.
pub(super) struct Judgement {
    pub(super) profile: Profile,
    /// Set if its urgency is a guess.
    pub(super) family: Option<Family>,
    /// Whether it would take a kept stream as a GET with no priority, which may be a download whatever it looks like.
    pub(super) is_kept_on_a_guess: bool,
}

/// What a client knows of a request, beyond its fields.
#[derive(Debug, Clone, Copy, Default)]
pub struct Intent {
    /// What its [`Classifier`](crate::Classifier) has made of it. With none, the connection and the server each guess.
    pub guess: Option<Guess>,
    /// It was blocked although it is no part of a flood. Some streams are kept for those.
    pub is_alone: bool,
}

impl Connection {
    /// Judges a request by its priority, or with none, by the client's `guess` or else by its siblings.
    pub(super) fn judge(
        &self,
        now: Instant,
        head: &Head<'_>,
        priority: Priority,
        guess: Option<Guess>,
    ) -> Judgement {
        let profile = head.profile(priority);
        if priority.urgency.is_some() {
            return Judgement { profile, family: None, is_kept_on_a_guess: false };
        }
        let family = Family::of(head.method, head.path);
        let is_bulk = match (guess, head.method) {
            (Some(Guess::Bulk), _) => true,
            // Payments made together are no bulk burst. But a client's many requests must leave it streams.
            (Some(Guess::Interactive), _) | (None, b"POST") => !self.is_server() && self.has_many_of(family),
            (None, _) => self.burst.siblings(now, family).is_some() || self.has_many_of(family),
        };
        let is_kept_on_a_guess = !self.is_server() && head.method == b"GET" && !self.has_bulk_stream();
        let profile = if is_bulk { profile.or_bulk() } else { profile };
        Judgement { profile, family: Some(family), is_kept_on_a_guess }
    }

    pub(crate) fn has_many_of(&self, family: Family) -> bool {
        family.has_many_among(self.requests.values().filter_map(|request| request.family))
    }

    /// Applies a judgement to a request that goes ahead. One that shows a burst takes that burst's first requests with it.
    pub(super) fn enter(&mut self, now: Instant, id: StreamId, judgement: Judgement) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        request.profile = judgement.profile;
        request.family = judgement.family;
        request.is_kept_on_a_guess = judgement.is_kept_on_a_guess;
        let Some(family) = judgement.family else { return };
        if !judgement.profile.is_interactive() {
            for sibling in self.burst.siblings(now, family).into_iter().flatten() {
                self.take_for_bulk(sibling);
            }
        }
        self.burst.record(now, family, id);
    }

    fn take_for_bulk(&mut self, id: StreamId) {
        if let Some(request) = self.requests.get_mut(&id) {
            request.profile = request.profile.or_bulk();
        }
        // A forgotten request's response may still be waiting for its turn on the link.
        if let Some(class) = self.quic.class(id) {
            self.quic.classify(id, class.in_burst());
        }
    }

    /// Whether a request must wait, so that the last streams are left for interactive ones.
    pub(super) fn withholds(&self, judgement: &Judgement, intent: Intent) -> bool {
        !judgement.profile.is_interactive() && !self.has_stream_for(judgement.family)
            || judgement.is_kept_on_a_guess && !self.has_stream_for_a_guess(intent)
    }

    /// A guess can be wrong any number of times, so guesses get only half of the seventh that is kept. A flood of
    /// downloads takes all of that, so a request that comes by itself may have some more.
    fn has_stream_for_a_guess(&self, intent: Intent) -> bool {
        let taken = self.requests.values().filter(|request| request.is_kept_on_a_guess).count();
        let part = if intent.is_alone { 9 } else { 14 };
        (taken as u64) < self.quic.bidi_streams_left().1.div_ceil(part)
    }

    /// Whether a bulk request may open a stream, given its family if it is only guessed to be one.
    fn has_stream_for(&self, family: Option<Family>) -> bool {
        let siblings = || self.requests.values().filter(|request| request.family == family).count();
        self.has_bulk_stream() || family.is_some() && siblings() < BUNCH
    }

    /// Whether any bulk request may open a stream. Responses that the app leaves unread could hold them all.
    ///
    /// What is kept is more than the eighth of its limit that a server on quinn may hold back. No server
    /// waits in vain for it to be used, since it shrinks to nothing as requests end.
    fn has_bulk_stream(&self) -> bool {
        let (left, first_limit) = self.quic.bidi_streams_left();
        let kept = first_limit.min(self.requests.len() as u64) / 6;
        // With none left the attempt must reach QUIC, which then tells the server.
        left > kept || left == 0
    }

    /// Tells a request that was kept from a stream when it may have one, now that another has `ended`.
    pub(super) fn release_withheld(&mut self, ended: &Request) {
        if self.withheld && (ended.is_kept_on_a_guess || self.has_stream_for(ended.family)) {
            self.withheld = false;
            self.events.push_back(Event::Ready);
        }
    }
}
