//! Dials edges until one answers.
//!
//! Dials overlap, as in RFC 8305: IPv6 with IPv4, one edge with the next, and TCP with QUIC. But a hello is twenty
//! times the size of a probe, and a stalled radio has to deliver each one before any request. So few dials are
//! *blind*, and an address has one at a time for each transport. Probes do the searching, and an edge that answers one
//! is dialled.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::action::{Action, Haste, LinkId, Transport};
use super::board::{Board, Stage};
use super::echo::Echo;
use super::edges::{Lookup, LookupFailure, Target};
use super::event::DialFailure;
use crate::client::backoff::doubled;
use crate::client::host::Host;
use crate::probe::Load;

/// How long QUIC races alone, unless UDP is known to be blocked.
const QUIC_HEAD_START: Duration = Duration::from_millis(400);
/// How long TCP races alone where QUIC's handshakes succeed and nothing after them does.
const TCP_HEAD_START: Duration = Duration::from_secs(1);
/// How long known addresses wait for the lookups, lest the name that resolves first get every client.
const RESOLUTION_DELAY: Duration = Duration::from_millis(50);
/// How many names are looked up at once.
const LOOKUPS: usize = 8;
/// The mean time between lookups while nothing answers. A new network may give a name new addresses.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The mean time from the first blind dial to the second. It then doubles.
const STAGGER: Duration = Duration::from_millis(350);
/// The longest that it gets for edges.
const MAX_STAGGER: Duration = Duration::from_secs(6);
/// The same where no probe will tell of the end of an outage.
const MAX_UNPROBED_STAGGER: Duration = Duration::from_millis(1100);
/// There, a dial that has got nowhere for this long is replaced, since it has come to retransmit too seldom.
const UNPROBED_DIAL_LIFETIME: Duration = Duration::from_secs(4);
/// The longest mean pause before dialling an edge that keeps refusing.
const MAX_REFUSAL_PAUSE: Duration = Duration::from_secs(4);
/// With a directory, so many of the best addresses take in two cities and one of the app's own.
const CHARTED_FRONT: usize = 5;
/// Most handshakes are over by then.
const FIRST_PROBE: Duration = Duration::from_millis(150);
/// When requests are late already, the first probes are repeated this soon, in case they met a run of losses.
const SECOND_PROBE: Duration = Duration::from_millis(30);
/// So many times after a silence that has ended the link, as the reset of an edge that is back does.
const HASTY_ROUNDS: usize = 4;
/// Short enough that the end of a tunnel is noticed in time, though several probes are lost.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Where pings on a silent link will show that, probes only matter if its edge has died too. Then this many gaps between
/// them make up the silence so far.
const PROBE_THRIFT: u32 = 75;
/// Probes never get rarer than this. They are small, and nothing else shows that an edge is back.
const LONGEST_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than a request's usual deadline. After that it is no tunnel, and a fleet must not swamp its edges.
const LONG_OUTAGE: Duration = Duration::from_secs(80);
/// What the waits between pings, dials and lookups then become.
const LONG_OUTAGE_PAUSE: Duration = Duration::from_secs(6);
/// How long after an echo a dial that is under way may still finish, before another is started.
const ECHO_MARGIN: Duration = Duration::from_millis(60);
/// A dial that is older retransmits too seldom to be waited for, once its edge is known to be there.
const STALE_DIAL: Duration = Duration::from_secs(1);
/// UDP may still reach an edge whose TCP port is a proxy's, so QUIC has the time of so many handshakes with the proxy.
const PROXY_HANDSHAKES: u32 = 3;

/// One search for a link.
pub(super) struct Search {
    began: Instant,
    leaving: Option<Leaving>,
    next_lookup: Instant,
    /// When this search last looked each name up.
    asked: HashMap<Host, Instant>,
    /// The lookup of an edge has failed as it would in a tunnel.
    may_yet_resolve: bool,
    /// Those under way, oldest first.
    dials: Vec<LinkId>,
    tried: HashMap<(Transport, SocketAddr), Tried>,
    quic: Blind,
    tcp: Blind,
    next_probe: Instant,
    probe_rounds: usize,
    /// An edge that has answered a probe, and when to dial it.
    answered: Option<(SocketAddr, Instant)>,
    /// An echo before this leads to no dial, as the last one that did may still succeed.
    content_until: Instant,
    /// It is urgent once requests have been held up.
    haste: Haste,
    is_cautious: bool,
    is_beside_pings: bool,
    follows_a_silence: bool,
}

/// The edge that is being left.
struct Leaving {
    target: Target,
    /// From when it is a candidate itself.
    is_candidate_from: Option<Instant>,
}

/// The blind dials over one transport.
struct Blind {
    next: Option<Instant>,
    made: u32,
    most: u32,
}

#[derive(Clone, Copy, Default)]
struct Tried {
    dials: u32,
    refusals: u32,
    not_before: Option<Instant>,
    failure: Option<DialFailure>,
}

/// How a search has ended. It can go on after either.
pub(super) enum Found {
    Link(LinkId),
    /// No name resolves, or no address has an edge with a certificate to trust.
    Nothing,
}

/// How to look for the successor of a silent link.
pub(super) struct Rescue {
    /// When to dial the best other edge, though the radio may only have stalled.
    pub(super) blind_dial: Option<Instant>,
    pub(super) first_probe: Instant,
    /// Whether the silent link has a round trip to be heard, before an echo leads to a dial.
    pub(super) is_cautious: bool,
    /// From when the fault is also sought in the socket, and then in UDP.
    pub(super) long_silence: Instant,
}

impl Blind {
    fn from(next: Option<Instant>) -> Self {
        Self { next, made: 0, most: u32::MAX }
    }

    /// Has no effect on a transport that the search leaves out.
    fn move_to(&mut self, time: Instant) {
        if let Some(next) = &mut self.next {
            *next = time;
        }
    }
}

impl Search {
    pub(super) fn new(board: &Board) -> Self {
        let now = board.now;
        let awaits_lookups = board.edges.is_unresolved() && board.edges.stale_names(now).nth(1).is_some();
        let first = if awaits_lookups { now + RESOLUTION_DELAY } else { now };
        let head_start = if board.lacks_udp() { Duration::ZERO } else { QUIC_HEAD_START };
        Self {
            began: now,
            leaving: None,
            next_lookup: now,
            asked: HashMap::new(),
            may_yet_resolve: false,
            dials: Vec::new(),
            tried: HashMap::new(),
            quic: Blind::from(Some(first)),
            tcp: Blind::from(board.settings.has_tcp.then_some(first + head_start)),
            next_probe: first + FIRST_PROBE,
            probe_rounds: 0,
            answered: None,
            content_until: now,
            haste: Haste::Usual,
            is_cautious: false,
            is_beside_pings: false,
            follows_a_silence: false,
        }
    }

    /// Never dials `target`, and tries its zone last.
    pub(super) fn avoiding(self, target: Option<Target>) -> Self {
        Self { leaving: target.map(|target| Leaving { target, is_candidate_from: None }), ..self }
    }

    /// Looks for a link that could replace the silent QUIC one to `target`.
    pub(super) fn replacing(mut self, board: &Board, target: Target, rescue: Rescue) -> Self {
        let Rescue { blind_dial, first_probe, is_cautious, long_silence } = rescue;
        self.quic.move_to(blind_dial.unwrap_or(long_silence));
        if board.edges.answers_probes {
            self.quic.most = blind_dial.is_some().into();
        }
        self.tcp.move_to(long_silence + 2 * QUIC_HEAD_START);
        Self {
            leaving: Some(Leaving { target, is_candidate_from: Some(long_silence) }),
            next_probe: first_probe,
            is_cautious,
            is_beside_pings: true,
            haste: Haste::Urgent,
            ..self
        }
    }

    /// Looks for a link that could replace the TCP one to `target`, and tries that edge last.
    pub(super) fn replacing_tcp(self, target: Target) -> Self {
        Self { leaving: Some(Leaving { target, is_candidate_from: Some(self.began) }), ..self }
    }

    /// For a search that follows a silence, in which any edge may have failed.
    pub(super) fn after_silence(self) -> Self {
        Self { next_probe: self.began, haste: Haste::Urgent, follows_a_silence: true, ..self }
    }

    /// Looks for a QUIC link while a TCP one serves. Its requests would wait behind each hello, so they have the head start.
    pub(super) fn beside_tcp(self) -> Self {
        let quic = Blind::from(Some(self.began + QUIC_HEAD_START));
        Self { quic, tcp: Blind::from(None), haste: Haste::Leisurely, ..self }
    }

    /// Dials TCP at once, to the edge that is being left too.
    pub(super) fn tcp_first(mut self) -> Self {
        if self.tcp.next.is_some() {
            self.tcp.move_to(self.began);
            self.quic.move_to(self.began + TCP_HEAD_START);
            self.next_probe = self.began + TCP_HEAD_START;
            if let Some(Leaving { is_candidate_from: Some(from), .. }) = &mut self.leaving {
                *from = self.began;
            }
        }
        self
    }

    pub(super) fn has_dialled(&self) -> bool {
        !self.tried.is_empty()
    }

    pub(super) fn dials(&self) -> &[LinkId] {
        &self.dials
    }

    /// Starts no dial for a while, as the caller has a link to weigh.
    pub(super) fn rest(&mut self, now: Instant) {
        self.answered = None;
        self.put_off_quic(now + STALE_DIAL);
    }

    /// Ends the search, and gives the dials under way. If it went on for so long that the edge being left was
    /// dialled, it gives none: that edge has been heard after all.
    pub(super) fn into_dials(self) -> Vec<LinkId> {
        let has_dialled_left = self.tried.keys().any(|(_, address)| self.is_leaving(*address));
        if has_dialled_left { Vec::new() } else { self.dials }
    }

    pub(super) fn advance(&mut self, board: &mut Board) -> Option<Found> {
        if let Some(found) = self.hear(board) {
            // What else is due is left for the next turn.
            board.wake(board.now);
            return Some(found);
        }
        if board.is_due(self.next_lookup) {
            self.look_up(board);
        }
        if let Some((address, _)) = self.answered.take_if(|(_, time)| board.is_due(*time)) {
            self.dial_the_edge_that_answered(board, address);
        }
        for transport in [Transport::Quic, Transport::Tcp] {
            let is_allowed = transport == Transport::Tcp || board.settings.has_udp;
            let blind = self.blind(transport);
            if is_allowed && blind.made < blind.most && blind.next.is_some_and(|next| board.is_due(next)) {
                self.dial_blind(board, transport);
            }
        }
        if board.settings.has_udp && board.is_due(self.next_probe) {
            self.probe(board);
        }
        None
    }

    /// Takes in the turn's news, and sends nothing.
    pub(super) fn hear(&mut self, board: &mut Board) -> Option<Found> {
        let mut has_bad_news = false;
        for link in self.dials.clone() {
            match board.stage(link) {
                Stage::Dialling { .. } | Stage::Reached => continue,
                Stage::Open(_) => {}
                Stage::Failed(failure) => {
                    self.on_failure(board, link, failure);
                    has_bad_news = true;
                }
            }
            self.dials.retain(|dial| *dial != link);
            if matches!(board.stage(link), Stage::Open(_)) && board.is_usable(link) {
                return Some(Found::Link(link));
            }
        }
        if board.news.has_new_edges {
            self.on_new_edges(board.now);
        }
        for lookup in board.news.lookups.clone() {
            self.on_lookup(board, lookup);
            if let Lookup::Failed(failure) = lookup {
                has_bad_news = true;
                // The app chose its edges' names with care, but a URI may hold any.
                self.may_yet_resolve |= failure == LookupFailure::Unanswered && board.settings.has_edges;
            }
        }
        for echo in &board.news.echoes {
            self.on_echo(board, echo);
        }
        (has_bad_news && self.is_hopeless(board)).then_some(Found::Nothing)
    }

    fn on_new_edges(&mut self, now: Instant) {
        self.next_lookup = now;
        if self.leaving.is_none() {
            self.quic = Blind::from(Some(now + RESOLUTION_DELAY));
            self.tcp.move_to(now + RESOLUTION_DELAY + QUIC_HEAD_START);
            self.tcp.made = 0;
        }
    }

    /// Names take turns, best first. Those with no address yet follow at the pace of dials. While nothing answers, one
    /// name at a time shows whether the addresses still hold.
    fn look_up(&mut self, board: &mut Board) {
        let mut names = Vec::from_iter(board.edges.stale_names(board.now));
        let mut most = LOOKUPS;
        if !self.asked.is_empty() && !self.has_unasked_names(board) {
            names = board.edges.names().collect();
            most = 1;
        }
        names.retain(|host| !board.is_looking_up(host));
        names.sort_by_key(|host| self.asked.get(host).copied());
        names.truncate(most.min(LOOKUPS.saturating_sub(board.open_lookups())));
        for host in names {
            self.asked.insert(host.clone(), board.now);
            board.look_up(host);
        }
        // Names that are fresh are looked up at the next turn of this kind.
        for host in board.edges.names().take(1) {
            self.asked.entry(host).or_insert(board.now);
        }
        let pause = if self.has_unasked_names(board) { STAGGER } else { self.slowed(board, LOOKUP_INTERVAL) };
        self.next_lookup = board.after_about(pause);
        board.wake(self.next_lookup);
    }

    fn has_unasked_names(&self, board: &Board) -> bool {
        board.edges.unresolved_names().any(|host| !self.asked.contains_key(host))
    }

    fn on_lookup(&mut self, board: &Board, lookup: Lookup) {
        let is_last = board.open_lookups() == 0;
        match lookup {
            Lookup::Found if is_last && !self.has_dialled() && self.leaving.is_none() => {
                self.quic.move_to(board.now);
            }
            Lookup::Failed(_) if is_last && self.has_unasked_names(board) => self.next_lookup = board.now,
            Lookup::NewFamily => {
                // The other names are likely to have changed too, and nothing is known of the new addresses.
                self.asked.clear();
                self.next_lookup = board.now;
                self.next_probe = board.now;
                self.probe_rounds = 0;
                self.quic.move_to(board.now);
                self.tcp.move_to(board.now + QUIC_HEAD_START);
            }
            Lookup::Found | Lookup::Failed(_) => {}
        }
    }

    /// Asks the two best edges at first, and one more. Later rounds ask one of the two, and go on down the list.
    fn probe(&mut self, board: &mut Board) {
        let hasty_rounds = if self.follows_a_silence { HASTY_ROUNDS } else { 1 };
        let is_hasty = self.probe_rounds < hasty_rounds && self.haste == Haste::Urgent && !self.is_cautious;
        let interval = if self.is_beside_pings || board.now >= self.began + LONG_OUTAGE {
            ((board.now - self.began) / PROBE_THRIFT).clamp(PROBE_INTERVAL, LONGEST_PROBE_INTERVAL)
        } else {
            PROBE_INTERVAL
        };
        self.next_probe = board.now + if is_hasty { SECOND_PROBE } else { interval };
        board.wake(self.next_probe);
        let mut targets = self.targets(board, Transport::Quic);
        targets.retain(|target| !self.has_fresh_dial(board, target.address));
        if board.now >= self.began + STALE_DIAL
            && targets.len() <= CHARTED_FRONT
            && let Some(stranger) = board.edges.draw_stranger(board.now)
        {
            board.act(Action::Probe(stranger));
        }
        // The silent edge is pinged anyway. Its probes only test a new socket.
        if self.is_beside_pings
            && targets.len() > 2
            && let Some(own) = targets.pop_if(|last| self.is_leaving(last.address))
            && self.probe_rounds.is_multiple_of(3)
        {
            board.act(Action::Probe(own.address));
        }
        if targets.is_empty() {
            return;
        }
        let round = self.probe_rounds;
        let mut picks = match (board.edges.chart().is_some(), round) {
            (false, 0) => vec![0, 1, 2],
            (false, _) if targets.len() <= 2 => vec![0, 1],
            (false, _) => vec![round % 2, 2 + round % (targets.len() - 2)],
            (true, 0..=2) => Vec::from_iter(0..CHARTED_FRONT),
            // A whole region may be gone, so this does not go down the list.
            (true, _) => vec![(round + 1) % CHARTED_FRONT, board.pick(targets.len())],
        };
        picks.iter_mut().for_each(|pick| *pick %= targets.len());
        picks.sort_unstable();
        picks.dedup();
        self.probe_rounds += 1;
        picks.into_iter().for_each(|pick| board.act(Action::Probe(targets[pick].address)));
    }

    fn on_echo(&mut self, board: &Board, echo: &Echo) {
        if echo.sent < self.began || echo.load == Some(Load::DRAINING) || board.now < self.content_until {
            return;
        }
        let is_dialling =
            self.dials.iter().any(|dial| self.has_fresh_dial(board, board.target(*dial).address));
        let leaving = self.leaving.as_ref().map(|left| &left.target);
        let is_last_resort =
            !self.is_leaving(echo.edge) && board.edges.is_last_resort(board.now, leaving, echo);
        if is_last_resort && self.answered.is_none() {
            self.next_probe = board.now;
            self.probe_rounds = 0;
        }
        let wait = if self.is_leaving(echo.edge) || self.is_cautious || is_last_resort {
            // A tunnel or a stall may just have ended, and then the link that is silent is about to be heard.
            echo.rtt + 2 * ECHO_MARGIN
        } else if is_dialling {
            ECHO_MARGIN.max(echo.rtt / 4)
        } else {
            Duration::ZERO
        };
        let due = board.now + wait;
        if self.answered.is_none_or(|(_, time)| due < time) {
            self.answered = Some((echo.edge, due));
        }
    }

    fn dial_the_edge_that_answered(&mut self, board: &mut Board, address: SocketAddr) {
        let target =
            self.targets(board, Transport::Quic).into_iter().find(|target| target.address == address);
        if let (Some(target), false) = (target, self.has_fresh_dial(board, address)) {
            self.haste = Haste::Urgent;
            self.put_off_quic(board.now + STAGGER);
            // Requests have waited long, so a handshake that meets a loss gets a rival at once.
            if !self.is_cautious && (self.follows_a_silence || board.now >= self.began + STALE_DIAL) {
                self.content_until = board.now + STAGGER.min(board.edges.last_echo_rtt());
                self.next_probe = self.next_probe.min(board.now + SECOND_PROBE);
            }
            self.dial(board, Transport::Quic, target);
        }
    }

    fn put_off_quic(&mut self, until: Instant) {
        self.content_until = until;
        self.quic.next = self.quic.next.max(Some(until));
    }

    /// Dials the best of the addresses that have been tried least.
    fn dial_blind(&mut self, board: &mut Board, transport: Transport) {
        let is_probed = board.edges.answers_probes && (transport == Transport::Quic || !board.lacks_udp());
        let is_free = |target: &Target| match self.dial_of(board, transport, target.address) {
            Some(Stage::Dialling { since }) => !is_probed && board.now >= since + UNPROBED_DIAL_LIFETIME,
            Some(_) => false,
            None => !(is_probed && transport == Transport::Quic && self.is_leaving(target.address)),
        };
        let free = self.targets(board, transport).into_iter().filter(is_free);
        let next = match free.min_by_key(|target| self.tried(transport, target.address).dials) {
            Some(target) => {
                let longest = if is_probed { MAX_STAGGER } else { MAX_UNPROBED_STAGGER };
                let pause = doubled([STAGGER, longest], self.blind(transport).made);
                self.blind(transport).made += 1;
                if self.is_beside_pings && is_probed && transport == Transport::Quic {
                    // A handshake does not tell whether its edge is sick.
                    board.act(Action::Probe(target.address));
                }
                self.dial(board, transport, target);
                board.after_about(self.slowed(board, pause))
            }
            None if board.now < self.began + STALE_DIAL => board.now + RESOLUTION_DELAY,
            None => board.now + self.slowed(board, PROBE_INTERVAL),
        };
        self.blind(transport).move_to(next);
        board.wake(next);
    }

    /// It replaces any dial of the same address and transport.
    fn dial(&mut self, board: &mut Board, transport: Transport, target: Target) {
        self.dials.retain(|dial| {
            board.transport(*dial) != transport || board.target(*dial).address != target.address
        });
        self.tried.entry((transport, target.address)).or_default().dials += 1;
        self.dials.push(board.dial(target, transport, self.haste));
    }

    fn on_failure(&mut self, board: &mut Board, link: LinkId, failure: DialFailure) {
        let now = board.now;
        let transport = board.transport(link);
        let tried = self.tried.entry((transport, board.target(link).address)).or_default();
        tried.failure = Some(failure);
        let is_refusal = failure != DialFailure::Unanswered;
        if is_refusal {
            tried.not_before = Some(board.after_about(doubled([STAGGER, MAX_REFUSAL_PAUSE], tried.refusals)));
            tried.refusals += 1;
            self.content_until = now;
        }
        let is_untried = |target: &Target| self.tried(transport, target.address).dials == 0;
        if (is_refusal || now < self.began + STALE_DIAL)
            && self.targets(board, transport).iter().any(is_untried)
        {
            self.blind(transport).move_to(now);
        }
        if transport == Transport::Quic && failure == DialFailure::Untrusted {
            // Another site may have the UDP port.
            self.tcp.move_to(now);
        }
    }

    /// A captive portal answers TCP with its own certificate, and then goes away, so that alone ends nothing.
    fn is_hopeless(&self, board: &Board) -> bool {
        let is_closed = |target: &Target| {
            let tcp = self.tried(Transport::Tcp, target.address);
            match self.tried(Transport::Quic, target.address).failure {
                Some(DialFailure::Untrusted) => self.tcp.next.is_none() || tcp.failure.is_some(),
                Some(DialFailure::Refused) => false,
                _ => tcp.failure == Some(DialFailure::NotAnEdge) && tcp.refusals >= PROXY_HANDSHAKES,
            }
        };
        if board.open_lookups() > 0 || self.has_unasked_names(board) {
            return false;
        }
        let candidates = self.candidates(board);
        // A directory has too many edges to try them all, and they share their certificates.
        let impostors = self.tried.iter().filter(|((transport, address), tried)| {
            *transport == Transport::Quic
                && tried.failure == Some(DialFailure::Untrusted)
                && !board.edges.is_the_apps(*address)
        });
        let has_seen_enough = impostors.count() >= 2;
        let is_futile = |target: &Target| {
            is_closed(target) || has_seen_enough && !board.edges.is_the_apps(target.address)
        };
        if candidates.is_empty() { !self.may_yet_resolve } else { candidates.iter().all(is_futile) }
    }

    /// `wait`, unless the outage is a long one.
    pub(super) fn slowed(&self, board: &Board, wait: Duration) -> Duration {
        if board.now < self.began + LONG_OUTAGE { wait } else { LONG_OUTAGE_PAUSE }
    }

    /// Best first.
    fn candidates(&self, board: &Board) -> Vec<Target> {
        let mut targets = board.edges.targets(board.now, self.leaving.as_ref().map(|left| &left.target));
        if let Some(left) = &self.leaving
            && left.is_candidate_from.is_none_or(|from| board.now < from)
        {
            targets.retain(|target| target.address != left.target.address);
        }
        targets
    }

    /// The candidates that have not just refused.
    fn targets(&self, board: &Board, transport: Transport) -> Vec<Target> {
        let mut targets = self.candidates(board);
        targets.retain(|target| self.tried(transport, target.address).not_before <= Some(board.now));
        targets
    }

    fn is_leaving(&self, address: SocketAddr) -> bool {
        self.leaving.as_ref().is_some_and(|left| left.target.address == address)
    }

    fn has_fresh_dial(&self, board: &Board, address: SocketAddr) -> bool {
        let dial = self.dial_of(board, Transport::Quic, address);
        let patience = STALE_DIAL.max(3 * board.edges.last_echo_rtt());
        matches!(dial, Some(Stage::Dialling { since }) if board.now < since + patience)
    }

    fn dial_of(&self, board: &Board, transport: Transport, address: SocketAddr) -> Option<Stage> {
        let is_it =
            |dial: &&LinkId| board.transport(**dial) == transport && board.target(**dial).address == address;
        self.dials.iter().find(is_it).map(|dial| board.stage(*dial))
    }

    fn tried(&self, transport: Transport, address: SocketAddr) -> Tried {
        self.tried.get(&(transport, address)).copied().unwrap_or_default()
    }

    fn blind(&mut self, transport: Transport) -> &mut Blind {
        match transport {
            Transport::Quic => &mut self.quic,
            Transport::Tcp => &mut self.tcp,
        }
    }
}
