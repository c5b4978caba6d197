//! Keeps one link alive for a route's requests, and tells a tunnel from a dead edge.
//!
//! From the phone the two look alike: silence. So on silence the supervisor dials again, and moves only if a
//! dial is answered while the old link still is not. In a tunnel nothing answers, and when it ends the old
//! link is heard first, with its requests and header tables intact.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::context::Context;
use super::edges::Edges;
use super::happy_eyeballs::{HappyEyeballs, Progress};
use super::link::{Link, PING_TIME};
use super::timer::jittered;
use super::wait_queue::WaitQueue;
use crate::{Error, ErrorKind};

/// How often a silent link is checked for an answer.
pub(super) const LISTEN_INTERVAL: Duration = Duration::from_millis(25);
/// How often a silent link is pinged. QUIC's own probes back off, and would miss the end of a long tunnel.
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// How long the old link has after a dial is answered. If a tunnel has just ended, one ping has left since the
/// dial did, and its answer is at most an interval and a delayed acknowledgement behind.
const GRACE: Duration = Duration::from_millis(150);
/// How long a link that has been left is silent before it tries a new socket, which costs it its window.
const REBIND_AFTER: Duration = Duration::from_secs(1);
/// The least mean time between one connection and the next, against an edge that accepts and then closes.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(350);
/// How long a QUIC connection must go on answering pings before it replaces a TCP one that works.
const PROBATION: Duration = Duration::from_secs(1);
/// How long each try at returning from TCP to QUIC waits for a handshake.
const UPGRADE_WINDOW: Duration = Duration::from_millis(1500);
/// The mean pause after such a try doubles from the first of these to the second.
const UPGRADE_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

/// What passes between a supervisor and the requests that it serves.
pub(super) struct Shared {
    pub(super) context: Arc<Context>,
    pub(super) state: Mutex<State>,
    pub(super) queue: WaitQueue,
    /// Wakes an idle supervisor. It sets no timer while no request is open, to spare the battery.
    pub(super) activity: Notify,
}

#[derive(Default)]
pub(super) struct State {
    pub(super) link: Option<Link>,
    /// Since when no edge has answered.
    pub(super) dark_since: Option<Instant>,
    /// Until when some request is prepared to wait for a link.
    pub(super) wanted_until: Option<Instant>,
    pub(super) last_error: Option<Error>,
    /// How many races have been hopeless. Each fails the requests that were waiting.
    pub(super) hopeless_races: u64,
}

/// Starts a supervisor, whose first link will not be to `avoid`.
pub(super) fn start(
    context: Arc<Context>,
    edges: Arc<Mutex<Edges>>,
    avoid: Option<SocketAddr>,
) -> (Arc<Shared>, AbortHandle) {
    let shared = Arc::new(Shared {
        context,
        state: Mutex::default(),
        queue: WaitQueue::default(),
        activity: Notify::new(),
    });
    let supervisor = Supervisor {
        shared: shared.clone(),
        edges,
        avoid,
        reconnect_at: Instant::now(),
        last_quic_was_barren: false,
    };
    (shared, tokio::spawn(supervisor.run()).abort_handle())
}

impl Shared {
    pub(super) fn see_out(&self, link: Link) {
        tokio::spawn(see_out(link, self.context.network_changes.subscribe()));
    }

    /// Changes the state in a way that the waiting requests must hear of.
    fn announce(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.queue.call_all();
    }

    fn wanted_until(&self) -> Option<Instant> {
        self.state.lock().wanted_until.filter(|time| *time > Instant::now())
    }
}

struct Supervisor {
    shared: Arc<Shared>,
    edges: Arc<Mutex<Edges>>,
    avoid: Option<SocketAddr>,
    reconnect_at: Instant,
    /// The last QUIC link ended without bringing a single response.
    last_quic_was_barren: bool,
}

impl Supervisor {
    async fn run(mut self) {
        let mut network_changes = self.shared.context.network_changes.subscribe();
        loop {
            let link = self.shared.state.lock().link.clone();
            let step = async {
                match &link {
                    Some(link) => self.tend(link).await,
                    None => self.connect().await,
                }
            };
            // A change of network also drops the dials in progress, whose sockets are on the old one.
            tokio::select! {
                () = step => {}
                _ = network_changes.changed() => link.iter().for_each(Link::change_network),
            }
        }
    }

    /// Dials only while a request waits. So the phones of a draining edge return as they next need to, which
    /// spreads their handshakes.
    async fn connect(&mut self) {
        while self.shared.wanted_until().is_none() {
            self.shared.activity.notified().await;
        }
        self.shared.state.lock().dark_since.get_or_insert_with(Instant::now);
        sleep_until(self.reconnect_at).await;
        let mut race = self.race();
        while let Some(wanted_until) = self.shared.wanted_until() {
            match timeout_at(wanted_until, race.next()).await {
                Ok(Progress::Won(link)) => return self.adopt(link),
                Ok(Progress::Failure(error)) => {
                    let mut state = self.shared.state.lock();
                    // A refusal or a bad certificate explains more than the timeouts that follow it.
                    if state.last_error.is_none() || error.kind() != ErrorKind::Connect {
                        state.last_error = Some(error);
                    }
                }
                Ok(Progress::Hopeless(error)) => {
                    self.reconnect_at = Instant::now() + jittered(RECONNECT_INTERVAL);
                    return self.shared.announce(|state| {
                        state.last_error = Some(error);
                        state.wanted_until = None;
                        state.hopeless_races += 1;
                    });
                }
                Err(_) => {}
            }
        }
    }

    /// Watches `link` until it is gone or replaced.
    async fn tend(&mut self, link: &Link) {
        let successor = tokio::select! {
            biased;
            () = link.stops_taking_requests() => None,
            successor = self.rescue(link) => {
                tracing::debug!(from = %link.target.address, to = %successor.target.address, "left a silent edge");
                self.shared.context.stats.lock().moves += 1;
                link.abandon();
                Some(successor)
            }
            successor = self.return_to_quic(link), if link.quic().is_none() => Some(successor),
        };
        if link.quic().is_some() {
            self.last_quic_was_barren = !link.has_served();
        }
        self.shared.see_out(link.clone());
        match successor {
            Some(successor) => self.adopt(successor),
            None => {
                self.edges.lock().demote(&link.target);
                self.shared.announce(|state| state.link = None);
            }
        }
    }

    /// Returns a link that answered at a time when `link` did not.
    async fn rescue(&self, link: &Link) -> Link {
        loop {
            self.wait_for_overdue_answer(link).await;
            self.shared.state.lock().dark_since = Instant::now().checked_sub(link.silent_for());
            tokio::select! {
                biased;
                () = self.ping_until_heard(link) => {}
                successor = self.second_opinion(link) => if link.is_unanswered() { return successor },
            }
            self.edges.lock().prefer(&link.target);
        }
    }

    async fn wait_for_overdue_answer(&self, link: &Link) {
        loop {
            if !link.is_unanswered() {
                self.shared.state.lock().dark_since = None;
            }
            if self.is_idle(link) {
                self.shared.activity.notified().await;
                // The request that woke us has yet to be sent.
                sleep(LISTEN_INTERVAL).await;
            } else if link.is_unanswered() {
                return;
            } else {
                sleep(link.answer_time().saturating_sub(link.silent_for()).max(LISTEN_INTERVAL)).await;
            }
        }
    }

    /// Returns once `link` is heard from, or no request is left to care.
    async fn ping_until_heard(&self, link: &Link) {
        let mut next_ping = Instant::now();
        while link.is_unanswered() && !self.is_idle(link) {
            if Instant::now() >= next_ping {
                link.ping();
                next_ping = Instant::now() + PING_INTERVAL;
            }
            sleep(LISTEN_INTERVAL).await;
        }
    }

    /// Dials, other edges first, once the pings have had their chance.
    async fn second_opinion(&self, link: &Link) -> Link {
        sleep((link.answer_time() + PING_TIME).saturating_sub(link.silent_for())).await;
        self.edges.lock().demote(&link.target);
        // One such link may be a dead edge. Two in a row look like a firewall that lets only handshakes through,
        // where QUIC would win every race and never serve.
        let udp_is_suspect = self.last_quic_was_barren && link.quic().is_some() && !link.has_served();
        let mut race = if udp_is_suspect { self.race().tcp_first() } else { self.race() };
        let successor = race.winner().await;
        sleep(GRACE).await;
        successor
    }

    /// Tries QUIC now and then, for as long as the TCP link `link` is in use.
    async fn return_to_quic(&self, link: &Link) -> Link {
        let [mut pause, longest] = UPGRADE_PAUSES;
        loop {
            if let Ok(link) = timeout(UPGRADE_WINDOW, self.race().without_tcp().winner()).await
                && keeps_answering(&link).await
            {
                return link;
            }
            sleep(jittered(pause)).await;
            pause = longest.min(pause * 2);
            link.is_used().await;
        }
    }

    fn is_idle(&self, link: &Link) -> bool {
        link.open_requests() == 0 && self.shared.wanted_until().is_none()
    }

    fn race(&self) -> HappyEyeballs {
        HappyEyeballs::new(self.shared.context.clone(), self.edges.clone(), self.avoid)
    }

    fn adopt(&mut self, link: Link) {
        let over_tcp = link.quic().is_none();
        tracing::debug!(edge = %link.target.address, over_tcp, "connected");
        {
            let mut edges = self.edges.lock();
            edges.prefer(&link.target);
            edges.udp_blocked = over_tcp;
            let mut stats = self.shared.context.stats.lock();
            stats.connections += 1;
            stats.tcp_connections += u64::from(over_tcp);
        }
        self.avoid = None;
        self.reconnect_at = Instant::now() + jittered(RECONNECT_INTERVAL);
        self.shared.announce(|state| {
            *state = State { link: Some(link), hopeless_races: state.hopeless_races, ..State::default() };
        });
    }
}

/// Whether `link` outlives its handshake, which on some networks is all of a UDP flow that passes.
async fn keeps_answering(link: &Link) -> bool {
    let end = Instant::now() + PROBATION + link.rtt();
    while !link.is_silent() && link.takes_requests() {
        if Instant::now() >= end {
            return true;
        }
        link.ping();
        sleep(PING_INTERVAL).await;
    }
    false
}

/// Watches a link that takes no new requests until its last one ends. There is no reason to be patient with
/// it: at its first silence, the requests that can be repeated try elsewhere too.
async fn see_out(link: Link, mut network_changes: watch::Receiver<()>) {
    let mut is_rebound = false;
    while link.open_requests() > 0 {
        if link.is_silent() {
            link.abandon();
            // The fault may be in the socket or its NAT mapping, and some requests have no other edge.
            if !is_rebound && link.silent_for() >= REBIND_AFTER {
                link.rebind();
                is_rebound = true;
            }
            link.ping();
        } else {
            is_rebound = false;
        }
        tokio::select! {
            () = sleep(PING_INTERVAL) => {}
            Ok(()) = network_changes.changed() => link.change_network(),
        }
    }
}
