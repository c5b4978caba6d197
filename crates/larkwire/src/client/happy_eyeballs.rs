//! Dials edges until one answers.
//!
//! Dials overlap, as in RFC 8305: IPv6 with IPv4, one edge with the next, and TCP with QUIC. But a hello is twenty
//! times the size of a probe, and a stalled radio has to deliver each one before any request. So few dials are
//! *blind*. Probes do the searching, and an edge that answers one is dialled.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::backoff::{doubled, jittered};
use super::context::Context;
use super::edges::{Edges, LOOKUP_LIFETIME, Target};
use super::host::Host;
use super::link::{Link, Transport};
use super::prober::{Echo, Prober};
use crate::probe::Load;
use crate::{Error, ErrorKind, Outcome};

/// How long QUIC races alone, unless UDP is known to be blocked.
const QUIC_HEAD_START: Duration = Duration::from_millis(400);
/// How long TCP races alone where QUIC's handshakes succeed and nothing after them does.
const TCP_HEAD_START: Duration = Duration::from_secs(1);
/// How long known addresses wait for the lookups, lest the name that resolves first get every client.
const RESOLUTION_DELAY: Duration = Duration::from_millis(50);
/// How many names are looked up at once.
const LOOKUPS: usize = 8;
/// The mean time between lookups while one fails.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The mean time from the first blind dial to the second. It then doubles.
const STAGGER: Duration = Duration::from_millis(350);
/// The longest that it gets for edges, and for other servers, which may answer no probe.
const MAX_STAGGER: [Duration; 2] = [Duration::from_secs(6), Duration::from_millis(1100)];
/// The longest mean pause before dialling an edge that keeps refusing.
const MAX_REFUSAL_PAUSE: Duration = Duration::from_secs(4);
/// Most handshakes are over by then.
const FIRST_PROBE: Duration = Duration::from_millis(150);
/// When requests are late already, the first probes are repeated this soon, in case they met a run of losses.
const SECOND_PROBE: Duration = Duration::from_millis(30);
/// Short enough that the end of a tunnel is noticed in time, though several probes are lost.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// After this long it is no tunnel, and a fleet of clients must not swamp its edges: both waits become the second.
const LONG_OUTAGE: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(6)];
/// How long after an echo a dial that is under way may still finish, before another is started.
const ECHO_MARGIN: Duration = Duration::from_millis(60);
/// A dial that is older retransmits too seldom to be waited for, once its edge is known to be there.
const STALE_DIAL: Duration = Duration::from_secs(1);

/// One search for a link. Dropping it drops every dial.
pub(super) struct HappyEyeballs {
    context: Arc<Context>,
    edges: Arc<Mutex<Edges>>,
    began: Instant,
    /// The edge that is being left, and from when it is a candidate itself.
    leaving: Option<(Target, Option<Instant>)>,
    lookups: FuturesUnordered<BoxFuture<'static, (Host, io::Result<Vec<SocketAddr>>)>>,
    look_up_again: Option<Instant>,
    /// When this search last looked each name up.
    asked: HashMap<Host, Instant>,
    new_lists: watch::Receiver<()>,
    /// The last refusal of a certificate over QUIC.
    distrust: Option<Error>,
    dials: FuturesUnordered<Dial>,
    tried: HashMap<(Transport, SocketAddr), Tried>,
    /// When the next blind dials are due.
    next_quic: Option<Instant>,
    next_tcp: Option<Instant>,
    /// How many there have been, over QUIC and over TCP.
    blind_dials: [u32; 2],
    /// How many more QUIC may have.
    blind_dials_left: u32,
    prober: Prober,
    next_probe: Instant,
    probe_rounds: usize,
    /// An edge that has answered a probe, and when to dial it.
    answered: Option<(SocketAddr, Instant)>,
    /// An echo before this leads to no dial, as the last one that did may still succeed.
    content_until: Instant,
    /// Requests have been held up already, so handshakes are worth copies.
    is_late: bool,
    is_cautious: bool,
}

type Dial = BoxFuture<'static, (Transport, SocketAddr, Result<Link, Error>)>;

#[derive(Clone, Copy, Default)]
struct Tried {
    dials: u32,
    /// When the dial that is under way began.
    since: Option<Instant>,
    refusals: u32,
    not_before: Option<Instant>,
    untrusted: bool,
    has_failed: bool,
}

/// News from a race.
pub(super) enum Progress {
    Won(Link),
    /// An edge has answered a probe.
    Echo(Echo),
    /// A dial or a lookup failed, and the race goes on.
    Failure(Error),
    /// Waiting will not help: no name resolves, or no address has a certificate to trust.
    Hopeless(Error),
}

/// How to look for the successor of a silent link.
pub(super) struct Search {
    /// When to dial the best other edge, though the radio may only have stalled.
    pub(super) blind_dial: Option<Instant>,
    pub(super) first_probe: Instant,
    /// Whether the silent link has a round trip to be heard, before an echo leads to a dial.
    pub(super) is_cautious: bool,
    /// From when the fault is also sought in the socket, and then in UDP.
    pub(super) long_silence: Instant,
}

impl HappyEyeballs {
    pub(super) fn new(context: Arc<Context>, edges: Arc<Mutex<Edges>>) -> Self {
        let now = Instant::now();
        let (names, udp_blocked, needs_lookup, new_lists) = {
            let edges = edges.lock();
            (
                edges.stale_names().take(2).count(),
                edges.udp_blocked,
                edges.is_unresolved(),
                edges.changes.subscribe(),
            )
        };
        let first = if names > 1 && needs_lookup { now + RESOLUTION_DELAY } else { now };
        let head_start = if udp_blocked { Duration::ZERO } else { QUIC_HEAD_START };
        Self {
            next_quic: Some(first),
            next_tcp: context.tcp.is_some().then_some(first + head_start),
            blind_dials: [0; 2],
            blind_dials_left: u32::MAX,
            prober: Prober::new(context.quic.network.clone()),
            next_probe: first + FIRST_PROBE,
            probe_rounds: 0,
            answered: None,
            content_until: now,
            is_late: false,
            is_cautious: false,
            context,
            edges,
            began: now,
            leaving: None,
            lookups: FuturesUnordered::new(),
            look_up_again: Some(now),
            asked: HashMap::new(),
            new_lists,
            distrust: None,
            dials: FuturesUnordered::new(),
            tried: HashMap::new(),
        }
    }

    /// Never dials `target`, and tries its zone last.
    pub(super) fn avoiding(self, target: Option<Target>) -> Self {
        Self { leaving: target.map(|target| (target, None)), ..self }
    }

    /// Looks for a link that could replace the silent one to `target`.
    pub(super) fn replacing(self, target: Target, search: Search) -> Self {
        let Search { blind_dial, first_probe, is_cautious, long_silence } = search;
        let answers_probes = self.edges.lock().answers_probes;
        Self {
            leaving: Some((target, Some(long_silence))),
            next_quic: Some(blind_dial.unwrap_or(long_silence)),
            blind_dials_left: if answers_probes { blind_dial.is_some().into() } else { u32::MAX },
            next_tcp: self.next_tcp.map(|_| long_silence + 2 * QUIC_HEAD_START),
            next_probe: first_probe,
            is_cautious,
            is_late: true,
            ..self
        }
    }

    /// Looks for a link that could replace the TCP one to `target`, and tries that edge last.
    pub(super) fn replacing_tcp(self, target: Target) -> Self {
        Self { leaving: Some((target, Some(self.began))), ..self }
    }

    /// For a search that follows a silence, in which any edge may have failed.
    pub(super) fn after_silence(self) -> Self {
        Self { next_probe: self.began, is_late: true, ..self }
    }

    pub(super) fn without_tcp(self) -> Self {
        Self { next_tcp: None, ..self }
    }

    /// Dials TCP at once, to the edge that is being left too.
    pub(super) fn tcp_first(self) -> Self {
        if self.next_tcp.is_none() {
            return self;
        }
        let (now, later) = (self.began, self.began + TCP_HEAD_START);
        let leaving = self.leaving.clone().map(|(target, from)| (target, from.map(|_| now)));
        Self { next_tcp: Some(now), next_quic: Some(later), next_probe: later, leaving, ..self }
    }

    pub(super) fn has_dialled(&self) -> bool {
        !self.tried.is_empty()
    }

    /// Starts no dial for a while, as the caller has a link to weigh.
    pub(super) fn rest(&mut self) {
        (self.answered, self.content_until) = (None, Instant::now() + STALE_DIAL);
        self.next_quic = self.next_quic.max(Some(self.content_until));
    }

    /// Ends the search, but gives the first link that the dials under way still bring. If it went on for so long
    /// that the edge being left was dialled, they are all dropped: that edge has been heard after all.
    pub(super) fn into_dials(self) -> impl Future<Output = Option<Link>> + Send + 'static {
        let left = self.leaving.map(|(target, _)| target.address);
        let has_dialled_left = self.tried.keys().any(|(_, address)| Some(*address) == left);
        let mut dials = if has_dialled_left { FuturesUnordered::new() } else { self.dials };
        async move {
            loop {
                if let (.., Ok(link)) = dials.next().await? {
                    return Some(link);
                }
            }
        }
    }

    /// Runs until a dial succeeds, however long that takes.
    pub(super) async fn winner(&mut self) -> Link {
        loop {
            if let Progress::Won(link) = self.next().await {
                return link;
            }
        }
    }

    /// Runs until there is news. It is safe to cancel and call again.
    pub(super) async fn next(&mut self) -> Progress {
        loop {
            let news = tokio::select! {
                biased;
                Some((transport, address, dialled)) = self.dials.next() => self.on_dial(transport, address, dialled),
                Some((host, found)) = self.lookups.next() => self.on_lookup(&host, found),
                echo = self.prober.echo() => self.on_echo(echo),
                Ok(()) = self.new_lists.changed() => self.on_new_list(),
                () = at(self.look_up_again) => self.look_up(),
                () = at(self.answered.map(|(_, time)| time)) => self.dial_the_edge_that_answered(),
                () = at(self.next_quic.filter(|_| self.blind_dials_left > 0)) => self.dial_blind(Transport::Quic),
                () = at(self.next_tcp) => self.dial_blind(Transport::Tcp),
                () = sleep_until(self.next_probe) => self.probe().await,
            };
            if let Some(news) = news {
                return news;
            }
        }
    }

    fn on_new_list(&mut self) -> Option<Progress> {
        if self.leaving.is_none() {
            let soon = Instant::now() + RESOLUTION_DELAY;
            (self.next_quic, self.blind_dials) = (Some(soon), [0; 2]);
            self.next_tcp = self.next_tcp.map(|_| soon + QUIC_HEAD_START);
        }
        self.look_up()
    }

    /// Names take turns, best first. Those with no address yet follow at the pace of dials.
    fn look_up(&mut self) -> Option<Progress> {
        let now = Instant::now();
        let mut names: Vec<_> = self.edges.lock().stale_names().collect();
        names.sort_by_key(|host| self.asked.get(host).copied());
        names.truncate(LOOKUPS.saturating_sub(self.lookups.len()));
        self.asked.extend(names.iter().map(|host| (host.clone(), now)));
        self.look_up_again = Some(now + if self.has_unasked_names() { STAGGER } else { 2 * LOOKUP_LIFETIME });
        for host in names {
            self.lookups.push(Box::pin(async move {
                let found = host.look_up().await;
                (host, found)
            }));
        }
        None
    }

    fn has_unasked_names(&self) -> bool {
        self.edges.lock().unresolved_names(usize::MAX).iter().any(|host| !self.asked.contains_key(host))
    }

    fn on_lookup(&mut self, host: &Host, found: io::Result<Vec<SocketAddr>>) -> Option<Progress> {
        match found {
            Ok(addresses) => {
                self.edges.lock().update(host, addresses);
                if self.lookups.is_empty() && self.dials.is_empty() && self.leaving.is_none() {
                    self.next_quic = Some(Instant::now());
                }
                None
            }
            Err(error) => {
                self.edges.lock().put_last(host);
                let cause = format!("cannot look up {}: {error}", host.name);
                let error = Error::new(Outcome::NotProcessed, ErrorKind::Connect, cause);
                if self.lookups.is_empty() {
                    let pause =
                        if self.has_unasked_names() { Duration::ZERO } else { jittered(LOOKUP_INTERVAL) };
                    self.look_up_again = Some(Instant::now() + pause);
                }
                Some(self.judge(error))
            }
        }
    }

    /// Asks the two best edges at first, and one more. Later rounds ask one of the two, and go on down the list.
    async fn probe(&mut self) -> Option<Progress> {
        let now = Instant::now();
        let is_hasty = self.probe_rounds == 0 && self.is_late && !self.is_cautious;
        self.next_probe = now + if is_hasty { SECOND_PROBE } else { self.slowed(PROBE_INTERVAL) };
        let mut targets = self.targets(Transport::Quic);
        targets.retain(|target| !self.is_being_dialled(target.address));
        let round = self.probe_rounds;
        let mut picks = if round == 0 { vec![0, 1, 2] } else { vec![round % 2, 2 + round] };
        picks.iter_mut().for_each(|pick| *pick %= targets.len().max(1));
        picks.sort_unstable();
        picks.dedup();
        self.probe_rounds += usize::from(!targets.is_empty());
        for target in picks.into_iter().filter_map(|pick| targets.get(pick)) {
            self.prober.send(target.address).await;
        }
        None
    }

    fn on_echo(&mut self, echo: Echo) -> Option<Progress> {
        self.edges.lock().on_echo(&echo);
        let now = Instant::now();
        let is_left = self.leaving.as_ref().is_some_and(|(target, _)| target.address == echo.edge);
        let is_dialling = self.tried.keys().any(|(_, address)| self.is_being_dialled(*address));
        let wait = match (is_left || self.is_cautious, is_dialling) {
            // A tunnel or a stall may just have ended, and then the link that is silent is about to be heard.
            (true, _) => echo.rtt + 2 * ECHO_MARGIN,
            (false, true) => ECHO_MARGIN.max(echo.rtt / 4),
            (false, false) => Duration::ZERO,
        };
        let due = now + wait;
        let is_wanted = echo.load != Some(Load::DRAINING) && now >= self.content_until;
        if is_wanted && self.answered.is_none_or(|(_, time)| due < time) {
            self.answered = Some((echo.edge, due));
        }
        Some(Progress::Echo(echo))
    }

    fn dial_the_edge_that_answered(&mut self) -> Option<Progress> {
        let (address, _) = self.answered.take()?;
        let target = self.targets(Transport::Quic).into_iter().find(|target| target.address == address)?;
        if !self.is_being_dialled(address) {
            (self.content_until, self.is_late) = (Instant::now() + STAGGER, true);
            self.next_quic = self.next_quic.max(Some(self.content_until));
            self.dial(Transport::Quic, target);
        }
        None
    }

    /// Dials the best of the addresses that have been tried least.
    fn dial_blind(&mut self, transport: Transport) -> Option<Progress> {
        let answers_probes = self.edges.lock().answers_probes;
        let tried = |target: &Target| self.tried(transport, target.address);
        let targets = self.targets(transport).into_iter();
        let free = targets.filter(|target| !answers_probes || tried(target).since.is_none());
        let is_left = |target: &Target| self.leaving.as_ref().is_some_and(|(left, _)| left == target);
        let free = free.filter(|target| !(answers_probes && transport == Transport::Quic && is_left(target)));
        let Some(target) = free.min_by_key(|target| tried(target).dials) else {
            self.schedule(transport, Instant::now() + RESOLUTION_DELAY);
            return None;
        };
        let earlier = self.blind_dials[transport as usize];
        self.blind_dials[transport as usize] += 1;
        self.blind_dials_left -= u32::from(transport == Transport::Quic);
        let pause = doubled([STAGGER, MAX_STAGGER[usize::from(!answers_probes)]], earlier);
        self.schedule(transport, Instant::now() + jittered(self.slowed(pause)));
        self.dial(transport, target);
        None
    }

    fn dial(&mut self, transport: Transport, target: Target) {
        let tried = self.tried.entry((transport, target.address)).or_default();
        (tried.dials, tried.since) = (tried.dials + 1, Some(Instant::now()));
        let (context, is_urgent) = (self.context.clone(), self.is_late);
        self.dials.push(Box::pin(async move {
            (transport, target.address, Link::dial(&context, target, transport, is_urgent).await)
        }));
    }

    fn on_dial(
        &mut self,
        transport: Transport,
        address: SocketAddr,
        dialled: Result<Link, Error>,
    ) -> Option<Progress> {
        let now = Instant::now();
        let tried = self.tried.entry((transport, address)).or_default();
        tried.since = None;
        let error = match dialled {
            Ok(link) => return self.edges.lock().lists(&link.target).then_some(Progress::Won(link)),
            Err(error) => error,
        };
        tracing::debug!(%address, ?transport, %error, "a dial failed");
        (tried.untrusted, tried.has_failed) = (error.kind() == ErrorKind::Tls, true);
        // An edge that answers in order to refuse is overloaded or draining, and more dials would add to its
        // load. Silence, or a socket error, is most likely the client's own network, and may end at any moment.
        let is_refusal = !matches!(error.kind(), ErrorKind::Connect | ErrorKind::Silent | ErrorKind::Timeout);
        if is_refusal {
            let pause = doubled([STAGGER, MAX_REFUSAL_PAUSE], tried.refusals);
            tried.not_before = Some(now + jittered(pause));
            tried.refusals += 1;
            self.content_until = now;
        }
        let is_early = is_refusal || now < self.began + STALE_DIAL;
        if is_early
            && self.targets(transport).iter().any(|target| self.tried(transport, target.address).dials == 0)
        {
            self.schedule(transport, now);
        }
        match transport {
            Transport::Quic => {
                if error.kind() == ErrorKind::Tls {
                    // Another site may have the UDP port.
                    (self.distrust, self.next_tcp) = (Some(error.clone()), self.next_tcp.map(|_| now));
                }
                Some(self.judge(error))
            }
            // A captive portal answers TCP with its own certificate, and then goes away, so that alone ends nothing.
            Transport::Tcp if self.is_hopeless() => self.distrust.clone().map(Progress::Hopeless),
            Transport::Tcp => (error.kind() == ErrorKind::Tls).then_some(Progress::Failure(error)),
        }
    }

    fn schedule(&mut self, transport: Transport, next_dial: Instant) {
        match transport {
            Transport::Quic => self.next_quic = Some(next_dial),
            Transport::Tcp => self.next_tcp = Some(next_dial),
        }
    }

    fn slowed(&self, wait: Duration) -> Duration {
        let [long, slow] = LONG_OUTAGE;
        if self.began.elapsed() < long { wait } else { slow }
    }

    fn judge(&self, error: Error) -> Progress {
        if self.is_hopeless() { Progress::Hopeless(error) } else { Progress::Failure(error) }
    }

    fn is_hopeless(&self) -> bool {
        let is_closed = |target: &Target| {
            self.tried(Transport::Quic, target.address).untrusted
                && (self.next_tcp.is_none() || self.tried(Transport::Tcp, target.address).has_failed)
        };
        self.lookups.is_empty() && !self.has_unasked_names() && self.candidates().iter().all(is_closed)
    }

    /// Best first.
    fn candidates(&self) -> Vec<Target> {
        let mut targets = self.edges.lock().targets(self.leaving.as_ref().map(|(target, _)| target));
        if let Some((left, from)) = &self.leaving
            && from.is_none_or(|from| Instant::now() < from)
        {
            targets.retain(|target| target.address != left.address);
        }
        targets
    }

    /// The candidates that have not just refused.
    fn targets(&self, transport: Transport) -> Vec<Target> {
        let (mut targets, now) = (self.candidates(), Instant::now());
        targets
            .retain(|target| self.tried(transport, target.address).not_before.is_none_or(|time| time <= now));
        targets
    }

    fn is_being_dialled(&self, address: SocketAddr) -> bool {
        self.tried(Transport::Quic, address).since.is_some_and(|since| since.elapsed() < STALE_DIAL)
    }

    fn tried(&self, transport: Transport, address: SocketAddr) -> Tried {
        self.tried.get(&(transport, address)).copied().unwrap_or_default()
    }
}

/// Waits until `time`, or for ever if there is none.
async fn at(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
