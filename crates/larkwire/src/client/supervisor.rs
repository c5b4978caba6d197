//! Keeps one link alive for a route's requests.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::backoff::{doubled, jittered};
use super::context::Context;
use super::edges::{Edges, Target};
use super::failure_detector::{FailureDetector, Standby};
use super::happy_eyeballs::{HappyEyeballs, Progress};
use super::link::{Link, PING_INTERVAL};
use super::wait_queue::WaitQueue;
use super::{balancer, draining, policing};
use crate::{Connection, Error, ErrorKind};

/// How often a silent link is checked for an answer.
pub(super) const LISTEN_INTERVAL: Duration = Duration::from_millis(25);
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
    edges: Arc<Mutex<Edges>>,
    pub(super) state: Mutex<State>,
    pub(super) standby: Standby,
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
    avoid: Option<Target>,
) -> (Arc<Shared>, AbortHandle) {
    let standby = Standby::default();
    let detector = FailureDetector::new(context.clone(), edges.clone(), standby.clone());
    let (state, queue, activity) = Default::default();
    let shared = Arc::new(Shared { context, edges, state, standby, queue, activity });
    let supervisor = Supervisor {
        shared: shared.clone(),
        detector,
        avoid,
        reconnect_at: Instant::now(),
        last_quic_was_barren: false,
    };
    (shared, tokio::spawn(supervisor.run()).abort_handle())
}

impl Shared {
    pub(super) fn see_out(&self, link: Link, has_failed: bool) {
        tokio::spawn(draining::see_out(self.context.clone(), self.edges.clone(), link, has_failed));
    }

    /// Changes the state in a way that the waiting requests must hear of.
    fn announce(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.queue.call_all();
    }

    fn wanted_until(&self) -> Option<Instant> {
        self.state.lock().wanted_until.filter(|time| *time > Instant::now())
    }

    fn is_idle(&self, link: &Link) -> bool {
        link.open_requests() == 0 && self.wanted_until().is_none()
    }

    fn udp_slow_until(&self) -> Option<Instant> {
        self.edges.lock().udp_slow_until.filter(|time| *time > Instant::now())
    }

    fn race(&self) -> HappyEyeballs {
        HappyEyeballs::new(self.context.clone(), self.edges.clone())
    }

    /// Gives a link that answered at a time when `link` did not.
    async fn rescue(&self, detector: &mut FailureDetector, link: &Link, last_quic_was_barren: bool) -> Link {
        loop {
            self.wait_for_overdue_answer(link).await;
            self.state.lock().dark_since = Instant::now().checked_sub(link.silent_for());
            // One such link may be a dead edge. Two in a row look like a firewall that lets only handshakes through,
            // where QUIC would win every race and never serve.
            let udp_is_suspect = last_quic_was_barren && self.context.tcp.is_some() && !link.has_served();
            if let Some(successor) = detector.investigate(link, udp_is_suspect, || !self.is_idle(link)).await
            {
                return successor;
            }
            if !link.is_unanswered() {
                self.announce(|state| state.dark_since = None);
            }
        }
    }

    async fn wait_for_overdue_answer(&self, link: &Link) {
        loop {
            if link.quic().is_some() {
                link.goes_unanswered().await;
            } else if !self.is_idle(link) {
                sleep(link.answer_time().saturating_sub(link.silent_for())).await;
            }
            if !self.is_idle(link) && link.is_unanswered() {
                return;
            }
            if self.is_idle(link) {
                self.activity.notified().await;
                // The request that woke us has yet to be sent.
                sleep(LISTEN_INTERVAL).await;
            }
            if !link.is_unanswered() {
                self.state.lock().dark_since = None;
            }
        }
    }

    /// Gives a link that is better than `link`, which works.
    async fn improve(&self, link: &Link) -> Link {
        if link.quic().is_some() {
            return tokio::select! {
                better = balancer::find_better(&self.context, &self.edges, link) => better,
                faster = policing::find_faster_tcp(&self.context, &self.edges, link) => faster,
            };
        }
        if let Some(until) = self.udp_slow_until() {
            sleep_until(until).await;
            link.is_used().await;
        }
        let mut tries = 0;
        loop {
            if let Ok(link) = timeout(UPGRADE_WINDOW, self.race().without_tcp().winner()).await
                && keeps_answering(&link).await
            {
                return link;
            }
            sleep(jittered(doubled(UPGRADE_PAUSES, tries))).await;
            tries += 1;
            link.is_used().await;
        }
    }
}

struct Supervisor {
    shared: Arc<Shared>,
    detector: FailureDetector,
    avoid: Option<Target>,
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
                           _ = network_changes.changed() => {
            self.detector.reset();
            link.iter().for_each(Link::change_network);
            }
                       }
        }
    }

    /// Dials only while a request waits. So the clients of a draining edge return as they next need to, which
    /// spreads their handshakes. The standby is no use here: its edge may have crashed since it last answered, and
    /// asking takes as long as a dial.
    async fn connect(&mut self) {
        while self.shared.wanted_until().is_none() {
            self.shared.activity.notified().await;
        }
        let was_dark = self.shared.state.lock().dark_since.is_some();
        self.shared.state.lock().dark_since.get_or_insert_with(Instant::now);
        sleep_until(self.reconnect_at).await;
        let mut race = self.shared.race().avoiding(self.avoid.clone());
        if self.shared.udp_slow_until().is_some() {
            race = race.tcp_first();
        } else if was_dark {
            race = race.after_silence();
        }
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
                Ok(Progress::Echo(_)) | Err(_) => {}
            }
        }
    }

    /// Watches `link` until it is gone or replaced.
    async fn tend(&mut self, link: &Link) {
        let shared = self.shared.clone();
        let (successor, has_failed) = tokio::select! {
            biased;
            () = link.stops_taking_requests() => (None, false),
            successor = shared.rescue(&mut self.detector, link, self.last_quic_was_barren) => (Some(successor), true),
            successor = shared.improve(link) => (Some(successor), false),
        };
        if link.quic().is_some() {
            self.last_quic_was_barren = !link.has_served() && (has_failed || successor.is_none());
        }
        let was_idle = link.may_have_idled_out() || link.quic().is_some_and(Connection::has_idled_out);
        if has_failed || (successor.is_none() && !was_idle) {
            shared.edges.lock().demote(&link.target);
        }
        if has_failed {
            tracing::debug!(edge = %link.target.address, "left a silent edge");
            shared.context.stats.lock().moves += 1;
        }
        // What trickles through a policer is better fetched again.
        if has_failed || (link.quic().is_some() && successor.as_ref().is_some_and(|it| it.quic().is_none())) {
            link.abandon();
        }
        shared.see_out(link.clone(), has_failed);
        match successor {
            Some(successor) => self.adopt(successor),
            None => shared.announce(|state| state.link = None),
        }
    }

    fn adopt(&mut self, link: Link) {
        let over_tcp = link.quic().is_none();
        tracing::debug!(edge = %link.target.address, over_tcp, "connected");
        {
            let mut edges = self.shared.edges.lock();
            edges.prefer(&link.target);
            edges.udp_blocked = over_tcp;
            let mut stats = self.shared.context.stats.lock();
            stats.connections += 1;
            stats.tcp_connections += u64::from(over_tcp);
        }
        self.detector.reset();
        self.avoid = None;
        self.reconnect_at = Instant::now() + jittered(RECONNECT_INTERVAL);
        self.shared.announce(|state| {
            // The app may have removed its edge since it was dialled. From here on, a new list finds the link.
            if !self.shared.edges.lock().lists(&link.target) {
                link.retire();
            }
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
