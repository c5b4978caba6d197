//! Tells a dead edge from a radio that has stalled. From the client, both are silence.
//!
//! All of a client's packets share one queue each way, so time alone proves nothing, but order does: an edge has
//! failed if another answers a packet, and it does not answer the pings that left beside that one. In a stall
//! nothing answers, and when it ends the edge is heard first, with its requests and header tables intact.
//!
//! The other edge's packet is a hello at the first suspicion, since a dead edge leaves no time to probe and then
//! dial. If the suspicion was wrong, that connection is kept as the *standby*, and later ones cost only pings. On a
//! link that is known to stall it is a [probe](crate::probe), and only an answer leads to a dial.

use std::time::{Duration, Instant};

use super::action::{Action, LinkId, Transport};
use super::board::{Board, Stage};
use super::search::{Found, Rescue, Search};
use super::vitals::Hearing;
use crate::probe::Load;

/// How often a silent link is pinged. QUIC's own probes back off, and would miss the end of a long tunnel.
pub(super) const PING_INTERVAL: Duration = Duration::from_millis(200);
/// The same if its edge has named a ration. That may be silent only because all of its clients ping it.
const BUSY_PING_INTERVAL: Duration = Duration::from_secs(2);
/// The gap after the first ping. The first few are close, to outlast a run of lost packets.
const FIRST_PING_GAP: Duration = Duration::from_millis(2);
/// Gaps double up to this, or to a quarter of the suspicion's age, and at most to [`PING_INTERVAL`].
const EARLY_PING_GAP: Duration = Duration::from_millis(25);
/// How many pings of a burst must be overdue.
const UNANSWERED_PINGS: u32 = 3;
/// A ping is acknowledged at once, so it is overdue this much sooner than other packets.
const ACK_DELAY: Duration = Duration::from_millis(20);
/// How long a burst waits for another edge to answer, beyond what its own pings are given. The client may have entered
/// another tunnel since.
const EVIDENCE_LIFETIME: Duration = Duration::from_millis(1500);
/// The least time between two hellos that are sent on suspicion alone.
const BLIND_DIAL_INTERVAL: Duration = Duration::from_secs(30);
/// When that hello leaves. Most suspicions are over by then, and its answer is still in time for the pings'.
const FIRST_HELLO: Duration = Duration::from_millis(25);
/// When probes join it, in case its edge has failed too.
const FIRST_PROBE: Duration = Duration::from_millis(50);
/// A packet that leaves so soon after a burst begins counts as leaving beside it.
const BESIDE: Duration = Duration::from_millis(120);
/// A silence this long, and longer than the link's stalls, may be the fault of the socket or of UDP.
const LONG_SILENCE: Duration = Duration::from_secs(1);

/// What a wrong suspicion leaves for the next.
#[derive(Default)]
pub(super) struct Standby {
    link: Option<LinkId>,
    /// Dials that may yet bring one.
    dials: Vec<LinkId>,
    no_blind_dial_until: Option<Instant>,
}

/// One silence of one link.
pub(super) struct Suspicion {
    link: LinkId,
    began: Instant,
    burst: Burst,
    search: Search,
    /// The link that will replace it, if its edge has failed.
    other: Option<LinkId>,
}

/// Pings leave in bursts: one as the silence begins, and another whenever the radio proves to be back.
struct Burst {
    began: Instant,
    /// How long the answer took that set it off. The link may have become that slow since the silent edge was last heard.
    round_trip: Duration,
    pings: u32,
    next_ping: Instant,
    gap: Duration,
    /// When the last of its first [`UNANSWERED_PINGS`] left.
    pinged_at: Option<Instant>,
    /// Another edge has answered a packet that left beside it, or after it.
    has_evidence: bool,
}

impl Standby {
    /// Takes the first of the dials that brings a connection to another edge than `own`'s.
    pub(super) fn advance(&mut self, board: &Board, own: LinkId) {
        self.dials.retain(|dial| !matches!(board.stage(*dial), Stage::Failed(_)));
        if let Some(&open) = self.dials.iter().find(|dial| matches!(board.stage(**dial), Stage::Open(_))) {
            self.dials.clear();
            self.link = Some(open);
        }
        self.link.take_if(|link| {
            !board.is_usable(*link)
                || board.transport(*link) != Transport::Quic
                || board.target(*link).address == board.target(own).address
        });
    }

    pub(super) fn list_links(&self, held: &mut Vec<LinkId>) {
        held.extend(self.link.iter().chain(&self.dials));
    }
}

impl Burst {
    fn new(began: Instant, round_trip: Duration) -> Self {
        Self {
            began,
            round_trip,
            pings: 0,
            next_ping: began,
            gap: FIRST_PING_GAP,
            pinged_at: None,
            has_evidence: false,
        }
    }
}

impl Suspicion {
    pub(super) fn new(board: &Board, link: LinkId, standby: &mut Standby) -> Self {
        let now = board.now;
        let vitals = board.vitals(link);
        let hearing = vitals.hearing;
        // One barren link may be a dead edge. Two in a row look like a firewall that lets only handshakes through,
        // where QUIC would win every race and never serve.
        let is_barren_again = board.network.last_quic_was_barren && !vitals.has_served;
        let doubts_udp = board.settings.has_tcp && (is_barren_again || board.network.shuns_udp(now));
        let mut other = standby.link.take();
        // On a link that stalls it would be pinged all the time, and haste is of little use there.
        if doubts_udp || hearing.is_prone_to_stalls() {
            other = None;
        }
        let target = board.target(link).clone();
        let search = match hearing.transport {
            // An answer is overdue only after seconds, and where UDP is blocked no probe is answered.
            Transport::Tcp => Search::new(board).replacing_tcp(target),
            Transport::Quic => {
                let may_dial = standby.no_blind_dial_until <= Some(now);
                Search::new(board).replacing(board, target, rescue(now, &hearing, other.is_some(), may_dial))
            }
        };
        let search = if doubts_udp { search.tcp_first() } else { search };
        Self { link, began: now, burst: Burst::new(now, Duration::ZERO), search, other }
    }

    pub(super) fn began(&self) -> Instant {
        self.began
    }

    /// Whether the link has been heard.
    pub(super) fn is_over(&self, board: &Board) -> bool {
        let hearing = board.vitals(self.link).hearing;
        !hearing.is_unanswered(board.now) || hearing.answered_at > self.began
    }

    /// Gives the link's successor, once its edge is shown to have failed.
    pub(super) fn advance(&mut self, board: &mut Board, is_offline: bool) -> Option<LinkId> {
        if let Some(Found::Link(link)) = self.search.advance(board) {
            self.search.rest(board.now);
            self.other = Some(link);
        }
        let own = board.vitals(self.link).hearing;
        self.other.take_if(|other| !board.is_usable(*other));
        let patience = self.patience(board, &own);
        let lifetime = EVIDENCE_LIFETIME + patience.max(self.burst.round_trip);
        for echo in &board.news.echoes {
            self.on_answer(&own, lifetime, echo.sent, echo.sent + echo.rtt);
        }
        if let Some(other) = self.other {
            // TCP shows no acknowledgements, so its handshake has to stand for both.
            let Hearing { answered_sent_at: sent, answered_at, transport, .. } = board.vitals(other).hearing;
            let arrived = if transport == Transport::Quic { answered_at } else { sent };
            if sent >= self.began && board.now < arrived + lifetime {
                self.on_answer(&own, lifetime, sent, arrived);
                if self.burst.has_evidence
                    && self.burst.pinged_at.is_some_and(|at| board.is_due(at + patience))
                {
                    return Some(other);
                }
            }
        }
        if board.is_due(self.burst.next_ping) {
            self.ping(board, is_offline);
        }
        None
    }

    /// Ends a suspicion that was wrong.
    pub(super) fn withdraw(self, board: &Board, standby: &mut Standby) {
        if self.search.has_dialled() {
            standby.no_blind_dial_until = Some(board.now + BLIND_DIAL_INTERVAL);
        }
        standby.link = standby.link.or(self.other);
        standby.advance(board, self.link);
        if standby.link.is_none() && standby.dials.is_empty() && board.transport(self.link) == Transport::Quic
        {
            standby.dials = self.search.into_dials();
        }
    }

    pub(super) fn list_links(&self, held: &mut Vec<LinkId>) {
        held.extend(self.other.iter().chain(self.search.dials()));
    }

    fn ping(&mut self, board: &mut Board, is_offline: bool) {
        let burst = &mut self.burst;
        burst.pings += 1;
        board.act(Action::Ping(self.link));
        if let Some(other) = self.other
            && !is_offline
            && (burst.pings <= 5 || burst.pings % 2 == 1)
        {
            board.act(Action::Ping(other));
        }
        if burst.pings == UNANSWERED_PINGS {
            burst.pinged_at = Some(board.now);
        }
        let gap = if is_offline {
            self.search.slowed(board, PING_INTERVAL)
        } else if burst.pings >= UNANSWERED_PINGS && board.vitals(self.link).hearing.is_busy {
            BUSY_PING_INTERVAL
        } else {
            burst.gap
        };
        burst.next_ping = board.now + gap;
        board.wake(burst.next_ping);
        burst.gap = (burst.gap * 2).min(((board.now - self.began) / 4).clamp(EARLY_PING_GAP, PING_INTERVAL));
    }

    /// Another edge has answered a packet that left at `sent`.
    fn on_answer(&mut self, own: &Hearing, lifetime: Duration, sent: Instant, arrived: Instant) {
        let burst = &mut self.burst;
        if sent < burst.began {
            return;
        }
        // The first burst may have met a tunnel, or a stall at whose end all of it had a single acknowledgement.
        let counts = if burst.began == self.began {
            arrived < burst.began + own.rtt + BESIDE && !own.is_prone_to_stalls()
        } else {
            arrived < burst.began + lifetime
        };
        if counts || own.transport == Transport::Tcp {
            burst.has_evidence = true;
        } else if !burst.has_evidence || arrived >= burst.began + lifetime {
            *burst = Burst::new(arrived, arrived - sent);
        }
    }

    /// How long a burst's pings must go unanswered.
    fn patience(&self, board: &Board, own: &Hearing) -> Duration {
        // A run of losses can pass for a failure, and should not be enough to send the client to an edge that is sick.
        let load = self.other.and_then(|other| board.edges.load(board.target(other).address));
        if load.is_some_and(Load::is_shut) {
            4 * own.answer_time()
        } else {
            own.answer_time().saturating_sub(ACK_DELAY)
        }
    }
}

fn rescue(now: Instant, hearing: &Hearing, has_standby: bool, may_dial: bool) -> Rescue {
    let stalls = hearing.is_prone_to_stalls();
    let first_probe = match (has_standby, stalls) {
        (true, _) => hearing.answer_time(),
        (false, true) => LONG_SILENCE.min(hearing.longest_stall / 4),
        (false, false) => FIRST_PROBE,
    };
    Rescue {
        blind_dial: (may_dial && !has_standby && !stalls).then(|| now + FIRST_HELLO),
        first_probe: now + first_probe,
        is_cautious: stalls,
        long_silence: now + hearing.beyond_stalls(LONG_SILENCE).saturating_sub(hearing.silent_for(now)),
    }
}
