//! Keeps one link for new requests, and knows when the device is offline.
//!
//! ```text
//!            a request waits            a dial is won                 an answer is overdue
//!  Resting ─────────────────▶ Connecting ─────────────▶ Serving: trusted ◀──────────────────▶ suspected
//!     ▲                                                  │  ▲      └─ bettered ─┐              │ failed
//!     └──────────── the link takes no more ──────────────┘  └────── a new link ◀┴──────────────┘
//! ```
//!
//! It dials only while a request waits. So the clients of a draining edge return as they next need to, which spreads
//! their handshakes.

use std::time::{Duration, Instant};

use super::Way;
use super::action::{Action, LinkId, Transport};
use super::betterment::Betterment;
use super::board::Board;
use super::edges::Target;
use super::farewell::{Farewell, is_farewell};
use super::health::Fault;
use super::parting::{Cause, OFFLINE_AFTER, Parting};
use super::search::{Found, Search};
use super::suspicion::{Standby, Suspicion};

/// The least mean time between one connection and the next, against an edge that accepts and then closes.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(350);
/// How long dials outlive the last request that waited for them. An app may cancel all of its requests and make others.
const DIAL_LINGER: Duration = Duration::from_secs(2);
/// A link that has been silent for this long ends with its last request. It would go on probing for minutes.
const DESERTED_SILENCE: Duration = Duration::from_secs(10);

pub(super) struct Lane {
    /// Some request waits for a link.
    pub(super) is_wanted: bool,
    phase: Phase,
    /// The edge that its first link must not go to.
    avoid: Option<Target>,
    farewell: Option<Farewell>,
    reconnect_at: Instant,
    /// Since when no link has answered.
    dark_since: Option<Instant>,
    is_offline: bool,
}

enum Phase {
    Resting,
    Connecting { search: Box<Search>, began: Instant, unwanted_since: Option<Instant> },
    Serving(Box<Serving>),
}

struct Serving {
    link: LinkId,
    standby: Standby,
    suspicion: Option<Suspicion>,
    betterment: Betterment,
}

impl Lane {
    pub(super) fn new(now: Instant, avoid: Option<Target>) -> Self {
        Self {
            is_wanted: false,
            phase: Phase::Resting,
            avoid,
            farewell: None,
            reconnect_at: now,
            dark_since: None,
            is_offline: false,
        }
    }

    pub(super) fn link(&self) -> Option<LinkId> {
        match &self.phase {
            Phase::Serving(serving) => Some(serving.link),
            Phase::Resting | Phase::Connecting { .. } => None,
        }
    }

    pub(super) fn is_at(&self, board: &Board, target: &Target) -> bool {
        self.link().is_some_and(|link| board.target(link) == target)
    }

    pub(super) fn dark_since(&self) -> Option<Instant> {
        self.dark_since
    }

    pub(super) fn is_offline(&self) -> bool {
        self.is_offline
    }

    /// Whether a request or a decision waits for any of its links to answer.
    pub(super) fn is_unsure(&self) -> bool {
        self.is_wanted || matches!(&self.phase, Phase::Serving(serving) if serving.suspicion.is_some())
    }

    pub(super) fn is_surveying(&self) -> bool {
        matches!(&self.phase, Phase::Serving(serving) if serving.betterment.is_surveying())
    }

    pub(super) fn awaits_echoes(&self) -> bool {
        match &self.phase {
            Phase::Resting => self.farewell.is_some(),
            Phase::Connecting { .. } => true,
            Phase::Serving(serving) => serving.suspicion.is_some() || serving.betterment.awaits_echoes(),
        }
    }

    pub(super) fn list_links(&self, held: &mut Vec<LinkId>) {
        match &self.phase {
            Phase::Resting => {}
            Phase::Connecting { search, .. } => held.extend(search.dials()),
            Phase::Serving(serving) => {
                held.push(serving.link);
                serving.standby.list_links(held);
                serving.betterment.list_links(held);
                if let Some(suspicion) = &serving.suspicion {
                    suspicion.list_links(held);
                }
            }
        }
    }

    /// Drops every dial and spare link, whose sockets are on the old network.
    pub(super) fn on_new_network(&mut self, board: &mut Board) {
        self.phase = match self.link() {
            Some(link) => {
                board.take_along(link);
                Phase::Serving(Serving::new(board, link))
            }
            None => Phase::Resting,
        };
    }

    /// Drops every dial and spare link, and gives up its own unless that is over TCP.
    pub(super) fn leave_udp(&mut self, board: &mut Board) -> Option<Parting> {
        let link = self.link();
        self.phase = Phase::Resting;
        self.farewell = None;
        self.reconnect_at = board.now;
        let link = link?;
        if board.transport(link) == Transport::Quic {
            return Some(Parting::new(board, link, Cause::Choice));
        }
        self.phase = Phase::Serving(Serving::new(board, link));
        None
    }

    pub(super) fn end(self, board: &mut Board) -> Option<Parting> {
        Some(Parting::new(board, self.link()?, Cause::Choice))
    }

    /// Takes a link that has been found for the requests of one that failed, unless it has one or is looking for one.
    pub(super) fn offer(&mut self, board: &mut Board, link: LinkId) {
        if matches!(self.phase, Phase::Resting) {
            self.adopt(board, link, true);
        }
    }

    /// Gives the link that it has left, if any.
    pub(super) fn advance(&mut self, board: &mut Board, way: Way) -> Option<Parting> {
        self.farewell.take_if(|farewell| farewell.advance(board).is_break());
        let left = self.tend(board);
        self.connect(board, way);
        left
    }

    /// The standby is no use here: its edge may have crashed since it last answered, and asking takes as long as a dial.
    fn connect(&mut self, board: &mut Board, way: Way) {
        if matches!(self.phase, Phase::Resting) {
            self.is_offline = false;
            if !self.is_wanted || !board.is_due(self.reconnect_at) {
                return;
            }
            let mut search = Search::new(board).avoiding(self.avoid.clone());
            if board.network.shuns_udp(board.now) {
                search = search.tcp_first();
            } else if self.dark_since.is_some() {
                search = search.after_silence();
            }
            let began = *self.dark_since.get_or_insert(board.now);
            self.phase = Phase::Connecting { search: Box::new(search), began, unwanted_since: None };
        }
        let Phase::Connecting { search, began, unwanted_since } = &mut self.phase else { return };
        let found = if self.is_wanted {
            *unwanted_since = None;
            search.advance(board)
        } else if board.is_due(*unwanted_since.get_or_insert(board.now) + DIAL_LINGER) {
            self.phase = Phase::Resting;
            return;
        } else {
            search.hear(board)
        };
        let quiet_since = board.heard_at.map_or(*began, |heard_at| heard_at.max(*began));
        self.is_offline = self.is_wanted && board.is_due(quiet_since + OFFLINE_AFTER);
        match found {
            Some(Found::Link(link)) => self.adopt(board, link, false),
            Some(Found::Nothing) => {
                self.phase = Phase::Resting;
                self.reconnect_at = board.after_about(RECONNECT_INTERVAL);
                board.wake(self.reconnect_at);
                board.act(Action::FailWaiting(way));
            }
            None => {}
        }
    }

    /// Watches the link until it is gone or replaced.
    fn tend(&mut self, board: &mut Board) -> Option<Parting> {
        let Phase::Serving(serving) = &mut self.phase else { return None };
        let link = serving.link;
        let vitals = board.vitals(link);
        if !vitals.takes_requests {
            self.phase = Phase::Resting;
            self.farewell = Farewell::begin(board, link);
            return Some(leave(board, link, None, Cause::Ended));
        }
        let is_busy = self.is_wanted || vitals.open_requests > 0;
        let is_deserted = !is_busy && !vitals.is_delivering;
        if is_deserted
            && vitals.hearing.owed_since.is_some_and(|since| board.is_due(since + DESERTED_SILENCE))
        {
            board.act(Action::GiveUp(link));
            self.phase = Phase::Resting;
            return None;
        }
        serving.betterment.hear(board, link);
        serving.review_suspicion(board, is_busy);
        if !vitals.hearing.is_unanswered(board.now) {
            self.dark_since = None;
        }
        let Some(suspicion) = &mut serving.suspicion else {
            self.is_offline = false;
            let better = serving.betterment.advance(board, link)?;
            let left = leave(board, link, Some(better), Cause::Choice);
            self.adopt(board, better, false);
            return Some(left);
        };
        self.dark_since = vitals.hearing.owed_since;
        let quiet_since = self.dark_since.max(board.heard_at).unwrap_or(board.now);
        let quiet_since = quiet_since.max(vitals.hearing.listening_since);
        self.is_offline = board.is_due(quiet_since + vitals.hearing.beyond_stalls(OFFLINE_AFTER));
        let successor = suspicion.advance(board, self.is_offline)?;
        let left = leave(board, link, Some(successor), Cause::Silence);
        self.adopt(board, successor, true);
        Some(left)
    }

    fn adopt(&mut self, board: &mut Board, link: LinkId, is_rescue: bool) {
        debug_assert!(board.is_usable(link));
        let target = board.target(link).clone();
        board.edges.prefer(&target);
        board.edges.on_new_link(board.now);
        if board.settings.has_udp {
            board.network.blocks_udp = board.transport(link) == Transport::Tcp;
        }
        board.act(Action::Moved { link, is_rescue });
        board.wake(board.now);
        self.phase = Phase::Serving(Serving::new(board, link));
        self.avoid = None;
        self.farewell = None;
        self.reconnect_at = board.after_about(RECONNECT_INTERVAL);
        self.dark_since = None;
        self.is_offline = false;
    }
}

impl Serving {
    fn new(board: &Board, link: LinkId) -> Box<Self> {
        let betterment = Betterment::new(board);
        Box::new(Self { link, standby: Standby::default(), suspicion: None, betterment })
    }

    /// Suspects the link while requests wait on it and an answer is overdue.
    fn review_suspicion(&mut self, board: &mut Board, is_busy: bool) {
        if let Some(suspicion) = self.suspicion.take_if(|suspicion| !is_busy || suspicion.is_over(board)) {
            suspicion.withdraw(board, &mut self.standby);
        }
        self.standby.advance(board, self.link);
        let hearing = board.vitals(self.link).hearing;
        if self.suspicion.is_some() || !is_busy {
            return;
        }
        // What went unanswered before a request opened was a lone packet, and its loss is an everyday event.
        let listened_enough = hearing.listening_since + hearing.answer_time();
        if hearing.unanswered_at().is_some_and(|time| board.is_due(time.max(listened_enough))) {
            self.suspicion = Some(Suspicion::new(board, self.link, &mut self.standby));
        }
    }
}

/// Notes what leaving `link` says of its edge and of the network.
fn leave(board: &mut Board, link: LinkId, successor: Option<LinkId>, cause: Cause) -> Parting {
    let vitals = board.vitals(link);
    let is_quic = board.transport(link) == Transport::Quic;
    if is_quic {
        board.network.last_quic_was_barren = !vitals.has_served && cause != Cause::Choice;
    }
    if cause == Cause::Silence || (cause == Cause::Ended && !vitals.has_idled_out) {
        let target = board.target(link).clone();
        let fault =
            if cause == Cause::Ended && is_farewell(board, link) { Fault::Farewell } else { Fault::Failure };
        board.edges.demote(board.now, &target, fault);
    }
    // What trickles through a policer is better fetched again.
    let leaves_udp = is_quic && successor.is_some_and(|next| board.transport(next) == Transport::Tcp);
    if cause == Cause::Silence || leaves_udp {
        board.abandon(link);
    }
    let mut parting = Parting::new(board, link, cause);
    if let Some(next) = successor
        && cause == Cause::Silence
        && board.transport(next) == Transport::Quic
        && board.target(next).address == board.target(link).address
    {
        parting.on_edge_alive(board);
    }
    parting
}
