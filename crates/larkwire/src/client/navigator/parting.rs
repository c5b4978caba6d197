//! Watches a link that takes no new requests, until its last one ends.
//!
//! A silence is judged as on the main link, since a tunnel is no reason to send a request twice. Once the link is shown to
//! have failed, the requests that can be repeated try elsewhere too. The rest wait through any tunnel, and fail only once
//! the device has been in reach of an edge for a while.

use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use super::action::{Action, LinkId, Transport};
use super::board::Board;
use super::suspicion::{PING_INTERVAL, Standby, Suspicion};
use crate::connection::LastId;

/// The device is offline once nothing has answered for this long, and for longer than the link's stalls.
pub(super) const OFFLINE_AFTER: Duration = Duration::from_secs(2);
/// How long such a link is silent before it tries a new socket, which costs it its window.
const REBIND_AFTER: Duration = Duration::from_secs(1);
/// How often a link that owes no answer is checked for its last request's end.
const IDLE_CHECK: Duration = Duration::from_secs(1);
/// In how many rounds of probes other edges must answer, and this one not, before it is taken for dead.
const ROUNDS_TO_DEATH: u32 = 7;
/// The length of a round while nothing answers.
const SLOW_ROUND: Duration = Duration::from_millis(500);
/// How long its requests wait, while other packets are answered and its own are not. An edge may be paused so long.
const PATIENCE: Duration = Duration::from_secs(10);
/// Rounds that go unanswered for this long mean a tunnel, which starts that wait again.
const TUNNEL: Duration = Duration::from_secs(2);

/// Why a link was left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// It took no more requests.
    Ended,
    /// Another answered while it did not.
    Silence,
    /// Another is better, or none is needed.
    Choice,
}

pub(super) struct Parting {
    pub(super) link: LinkId,
    /// A silence that may be a tunnel's.
    suspicion: Option<Box<Suspicion>>,
    /// When the main link was pinged, because this one, over TCP, had an answer overdue.
    main_pinged_at: Option<Instant>,
    /// A silence during which another link has answered.
    silence: Option<Silence>,
    /// It was left for a silence that has not ended, and nothing is yet known of its edge.
    may_be_cut: bool,
}

struct Silence {
    began: Instant,
    /// It was the main link when another edge answered. Otherwise one dial may have got through a gap in a tunnel.
    has_failed: bool,
    is_rebound: bool,
    round: Round,
    /// In how many rounds other edges have answered, since this one last did.
    rounds_alone: u32,
    /// Which of the other edges is asked first. It moves on while none answers, since they may be dead too.
    witness: usize,
    /// Since when the device has been in reach of an edge, and when that was last seen.
    in_reach: Option<(Instant, Instant)>,
    /// A kernel's retransmissions back off for about as long as an outage has lasted. Until then TCP's silence means nothing.
    excused_until: Instant,
}

struct Round {
    began: Instant,
    ends: Instant,
    own_answers: bool,
    others_answer: bool,
}

impl Parting {
    pub(super) fn new(board: &Board, link: LinkId, cause: Cause) -> Self {
        let has_failed = cause == Cause::Silence;
        Self {
            link,
            suspicion: None,
            main_pinged_at: None,
            silence: has_failed.then(|| Silence::new(board, link, true)),
            may_be_cut: has_failed && board.transport(link) == Transport::Quic,
        }
    }

    pub(super) fn awaits_echoes(&self) -> bool {
        self.suspicion.is_some() || self.silence.is_some()
    }

    pub(super) fn list_links(&self, held: &mut Vec<LinkId>) {
        held.push(self.link);
        if let Some(suspicion) = &self.suspicion {
            suspicion.list_links(held);
        }
    }

    /// Whether its requests wait, and neither it nor any probe has answered for a while.
    pub(super) fn is_offline(&self, board: &Board) -> bool {
        self.offline_at(board).is_some_and(|time| board.now >= time)
    }

    fn offline_at(&self, board: &Board) -> Option<Instant> {
        let began =
            self.silence.as_ref().map(|it| it.began).or(self.suspicion.as_ref().map(|it| it.began()))?;
        Some(board.heard_at.map_or(began, |heard_at| heard_at.max(began)) + OFFLINE_AFTER)
    }

    /// Its search may have found an edge over UDP, or be about to, so that starts again.
    pub(super) fn leave_udp(&mut self, board: &mut Board) {
        self.suspicion = None;
        if board.transport(self.link) == Transport::Quic {
            board.abandon(self.link);
        }
    }

    /// The link's edge has answered another socket.
    pub(super) fn on_edge_alive(&mut self, board: &mut Board) {
        if std::mem::take(&mut self.may_be_cut) {
            board.network.on_cut_flow(board.now);
        }
    }

    /// `main` is the link that takes new requests. `offer` gives its lane a link that has answered, and returns the main one.
    pub(super) fn advance(
        &mut self,
        board: &mut Board,
        mut main: Option<LinkId>,
        offer: impl FnOnce(&mut Board, LinkId) -> Option<LinkId>,
    ) -> ControlFlow<()> {
        let link = self.link;
        let vitals = board.vitals(link);
        if vitals.open_requests == 0 || vitals.is_closed {
            return ControlFlow::Break(());
        }
        board.wake(board.now + IDLE_CHECK);
        if self.silence.is_some() && !vitals.hearing.is_unanswered(board.now) {
            self.silence = None;
            self.may_be_cut = false;
            board.act(Action::SetDead(link, false));
        }
        if self.silence.is_none()
            && let Some(successor) = self.suspect(board, main)
        {
            board.abandon(link);
            main = offer(board, successor);
            self.silence = Some(Silence::new(board, link, false));
        }
        let Some(silence) = &mut self.silence else { return ControlFlow::Continue(()) };
        let own = board.target(link).address;
        for echo in &board.news.echoes {
            *(if echo.edge == own {
                &mut silence.round.own_answers
            } else {
                &mut silence.round.others_answer
            }) = true;
        }
        if !board.is_due(silence.round.ends) {
            return ControlFlow::Continue(());
        }
        // An edge that has just woken answers the probes in its backlog along with the link, so this waits for a round's end.
        let is_edge_alive = silence.round.own_answers && vitals.hearing.is_silent(board.now);
        let flow = silence.next_round(board, link, main);
        if is_edge_alive {
            self.on_edge_alive(board);
        }
        flow
    }

    /// Gives a link that has answered, once this one is shown to have failed.
    fn suspect(&mut self, board: &mut Board, main: Option<LinkId>) -> Option<LinkId> {
        if main.is_some_and(|main| self.is_outrun_by(board, main)) {
            self.suspicion = None;
            return main;
        }
        self.suspicion.take_if(|suspicion| suspicion.is_over(board));
        if self.suspicion.is_none()
            && board.vitals(self.link).hearing.silent_at().is_some_and(|time| board.is_due(time))
        {
            self.suspicion = Some(Box::new(Suspicion::new(board, self.link, &mut Standby::default())));
        }
        let is_offline = self.is_offline(board);
        let successor = self.suspicion.as_mut()?.advance(board, is_offline)?;
        self.suspicion = None;
        Some(successor)
    }

    /// Whether the main link has answered a ping at once while this one stays silent, which rules a tunnel out. Over TCP a
    /// suspicion would take another second to show that.
    fn is_outrun_by(&mut self, board: &mut Board, main: LinkId) -> bool {
        let own = board.vitals(self.link).hearing;
        if own.transport != Transport::Tcp || !own.unanswered_at().is_some_and(|time| board.is_due(time)) {
            self.main_pinged_at = None;
            return false;
        }
        let Some(pinged_at) = self.main_pinged_at else {
            board.act(Action::AskForProof(main));
            self.main_pinged_at = Some(board.now);
            return false;
        };
        let other = board.vitals(main).hearing;
        let is_prompt = pinged_at < other.answered_at && other.answered_at <= pinged_at + 2 * other.rtt;
        is_prompt && own.is_silent(board.now)
    }
}

/// An edge's host has said that its port is closed. That is no tunnel, so it needs no other edge to end a silent link.
/// It does need more patience, as a relay or a firewall on that host may close the port for a while.
pub(super) fn on_closed_port(board: &mut Board, edge: SocketAddr) {
    for link in board.quic_links_to(edge) {
        let vitals = board.vitals(link);
        if !vitals.is_closed && vitals.hearing.silent_for(board.now) >= 2 * PATIENCE {
            board.act(Action::GiveUp(link));
        }
    }
}

impl Silence {
    fn new(board: &Board, link: LinkId, has_failed: bool) -> Self {
        let now = board.now;
        let hearing = board.vitals(link).hearing;
        let silent_for = hearing.silent_for(now);
        let follows_a_tunnel = silent_for > 2 * TUNNEL;
        let in_reach_since = if follows_a_tunnel { now } else { now - silent_for };
        Self {
            began: now,
            has_failed,
            is_rebound: false,
            round: Round { began: now, ends: now, own_answers: false, others_answer: false },
            rounds_alone: 0,
            witness: 0,
            in_reach: has_failed.then_some((in_reach_since, now)),
            excused_until: if hearing.transport == Transport::Tcp && follows_a_tunnel {
                now + silent_for
            } else {
                now
            },
        }
    }

    /// Silence alone is too little. It may be a tunnel, so other edges must answer. Or the edge may be waiting to
    /// validate the client's new address, which takes seconds if its challenges are lost, so probes must fail too.
    fn next_round(&mut self, board: &mut Board, link: LinkId, main: Option<LinkId>) -> ControlFlow<()> {
        let now = board.now;
        let vitals = board.vitals(link);
        let is_quic = vitals.hearing.transport == Transport::Quic;
        // Where UDP is blocked no probe is answered, and a TCP link that works has to speak for the network.
        let main_answers = main.map(|main| board.vitals(main).hearing).is_some_and(|main| {
            main.answered_at > self.round.began
                || (self.has_failed
                    && (main.transport == Transport::Tcp || !is_quic)
                    && !main.is_unanswered(now))
        });
        let others_answer = (self.round.others_answer || main_answers) && now >= self.excused_until;
        // A TCP connection cannot follow a new address, so a live edge would not save it.
        let own_answers = self.round.own_answers && is_quic;
        self.rounds_alone = if own_answers { 0 } else { self.rounds_alone + u32::from(others_answer) };
        board.act(Action::SetDead(link, self.rounds_alone >= ROUNDS_TO_DEATH));

        self.in_reach.take_if(|(_, seen)| now > *seen + TUNNEL);
        if others_answer || own_answers {
            self.in_reach.get_or_insert((now, now)).1 = now;
        }
        let give_up = self.in_reach.map(|(since, _)| since + PATIENCE);
        if self.in_reach.is_some_and(|(_, seen)| now <= seen + SLOW_ROUND) && give_up <= Some(now) {
            board.act(Action::GiveUp(link));
            return ControlFlow::Break(());
        }

        if is_quic {
            // The fault may be in the socket or its NAT mapping, and some requests have no other edge.
            if vitals.can_move
                && !self.is_rebound
                && vitals.hearing.silent_for(now) >= vitals.hearing.beyond_stalls(REBIND_AFTER)
            {
                board.act(Action::Rebind(link, LastId::Spend));
                self.is_rebound = true;
            }
            board.act(Action::Ping(link));
            let own = board.target(link).clone();
            let others = board.edges.targets(now, Some(&own)).into_iter().map(|target| target.address);
            let mut others = Vec::from_iter(others.filter(|address| *address != own.address));
            if !self.round.others_answer && self.round.began < self.round.ends {
                self.witness += 1;
            }
            let first = self.witness.checked_rem(others.len()).unwrap_or(0);
            others.rotate_left(first);
            let is_urgent = vitals.is_watched_for_death && self.in_reach.is_some();
            for edge in
                [own.address].into_iter().chain(others.into_iter().take(if is_urgent { 2 } else { 1 }))
            {
                board.act(Action::Probe(edge));
            }
        }
        let length = if self.in_reach.is_some() { PING_INTERVAL } else { SLOW_ROUND };
        let ends = give_up.filter(|time| now < *time && *time < now + length).unwrap_or(now + length);
        self.round = Round { began: now, ends, own_answers: false, others_answer: false };
        board.wake(self.round.ends);
        ControlFlow::Continue(())
    }
}
