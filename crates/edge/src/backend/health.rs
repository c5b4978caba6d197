//! Takes a dead backend out of its pool, and brings it back.
//!
//! A failed request may be that request's own fault, and silence may be a long poll. So these only make a backend
//! suspect, and a probe decides. A failed connection takes it out at once.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use futures_util::future::join_all;
use http::Method;
use http::uri::Authority;
use larkwire::Body;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::closing::Closing;
use super::connection::{Connection, Dialer};
use super::expect::{Expect, Habit};
use super::probe::Probing;
use super::transport::SendError;
use super::{descriptors, grpc_health};
use crate::config::{PoolConfig, RouteSettings};
use crate::failed_probe::FailedProbe;
use crate::head::Head;
use crate::metrics::BackendMeter;
use crate::progress::unless_stalled;

pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Leaves a probe a second to connect.
pub(super) const SURVEY_LIMIT: Duration = Duration::from_secs(4);

pub(crate) struct Backend {
    pub(crate) name: String,
    pub(super) dialer: Arc<Dialer>,
    config: ArcSwap<PoolConfig>,
    pub(super) habit: Habit,
    pub(super) probing: Probing,
    pub(super) closing: Closing,
    pub(super) meter: Arc<BackendMeter>,
    /// By its probes and connections alone.
    health: AtomicU8,
    /// The host of a request that it has answered, or else of one that was meant for it.
    served_host: Mutex<Option<Authority>>,
    has_served: AtomicBool,
    ejected: AtomicBool,
    /// Which requests may take the one trial that an ejected backend is due.
    trial: AtomicU8,
    suspect: AtomicBool,
    /// It took the connection of its last probe, and said nothing.
    ignores_probes: AtomicBool,
    /// It has said nothing to requests either.
    is_mute: AtomicBool,
    /// It owes answers, and keeps a probe waiting too.
    is_frozen: AtomicBool,
}

const NO_TRIAL: u8 = 0;
const SAFE_TRIAL: u8 = 1;
const ANY_TRIAL: u8 = 2;

/// Ordered from the first choice to the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Up,
    /// It is new, and its first probe has not ended.
    Unproven,
    /// It is alive, but much worse than its peers.
    Ejected,
    /// It takes connections, but failed its probe.
    Failing,
    /// It takes no connections.
    Unreachable,
}

/// All that is known of how a backend is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Condition {
    /// By its probes and connections alone.
    pub(super) liveness: Health,
    pub(super) is_ejected: bool,
    pub(super) is_mute: bool,
    pub(super) is_frozen: bool,
}

impl Condition {
    pub(super) fn health(self) -> Health {
        self.liveness.max(if self.is_ejected { Health::Ejected } else { Health::Up })
    }
}

impl Backend {
    pub(super) fn condition(&self) -> Condition {
        Condition {
            liveness: self.liveness(),
            is_ejected: self.ejected.load(Relaxed),
            is_mute: self.is_mute(),
            is_frozen: self.is_frozen(),
        }
    }

    /// It is as healthy as the `earlier` backend at its URL. If that was ejected, it is until it passes a probe.
    pub(super) fn new(
        dialer: Dialer,
        config: Arc<PoolConfig>,
        meter: Arc<BackendMeter>,
        closing: Closing,
        earlier: Option<&Self>,
    ) -> Self {
        Self {
            name: dialer.endpoint.url(),
            dialer: Arc::new(dialer),
            config: config.into(),
            health: AtomicU8::new(earlier.map_or(Health::Up, Self::health) as u8),
            served_host: earlier.and_then(|earlier| earlier.served_host.lock().clone()).into(),
            has_served: false.into(),
            suspect: AtomicBool::new(false),
            ignores_probes: earlier.is_some_and(Self::ignores_probes).into(),
            is_mute: earlier.is_some_and(Self::is_mute).into(),
            is_frozen: false.into(),
            habit: Habit::default(),
            probing: Probing::new(),
            closing,
            meter,
            ejected: AtomicBool::new(false),
            trial: AtomicU8::new(NO_TRIAL),
        }
    }

    pub(super) fn config(&self) -> Guard<Arc<PoolConfig>> {
        self.config.load()
    }

    pub(super) fn configure(&self, config: &Arc<PoolConfig>) {
        if !Arc::ptr_eq(&self.config(), config) {
            self.dialer.configure(config);
            self.config.store(config.clone());
        }
    }

    pub(super) fn is_http2(&self) -> bool {
        self.dialer.endpoint.scheme.http2
    }

    /// Forgets any probe that it has passed, and none that it has failed.
    pub(super) fn set_unproven(&self) {
        self.health.fetch_max(Health::Unproven as u8, Relaxed);
    }

    pub(super) fn ignores_probes(&self) -> bool {
        self.ignores_probes.load(Relaxed)
    }

    /// Whether it takes connections and answers nothing. A write that went there could only end in doubt.
    pub(super) fn is_mute(&self) -> bool {
        self.is_mute.load(Relaxed)
    }

    pub(super) fn set_mute(&self, is_mute: bool) {
        // Every worker reads this for every write, so it is written only when it changes.
        if self.is_mute() != is_mute {
            self.is_mute.store(is_mute, Relaxed);
        }
    }

    /// Whether it has stopped answering, as one does that is paused or cut off. One that drains or is slow has not.
    pub(super) fn is_frozen(&self) -> bool {
        self.is_frozen.load(Relaxed)
    }

    pub(super) fn set_frozen(&self, is_frozen: bool) {
        if self.is_frozen() != is_frozen {
            self.is_frozen.store(is_frozen, Relaxed);
        }
    }

    /// Whether no answer at all is to be expected of it.
    pub(super) fn is_gone(&self) -> bool {
        self.is_mute() || self.liveness() == Health::Unreachable
    }

    pub(crate) fn health(&self) -> Health {
        self.liveness().max(if self.ejected.load(Relaxed) { Health::Ejected } else { Health::Up })
    }

    /// How a request that has a body, and may run only once, uses `expect: 100-continue`.
    pub(super) fn expect(&self, rules: &RouteSettings) -> Expect {
        if !self.is_http2() && self.config().settings.expect_continue {
            self.habit.expect(rules)
        } else {
            Expect::No
        }
    }

    /// Notes a host to name in probes, since a server may drop requests for any that is not its own.
    pub(super) fn note_host(&self, head: &Head, was_served: bool) {
        if !self.has_served.load(Relaxed) {
            *self.served_host.lock() = head.uri.authority().cloned();
            self.has_served.fetch_or(was_served, Relaxed);
        }
    }

    /// A newcomer gets no request to learn a host from, so it takes one that any of its `peers` has served.
    pub(super) fn borrow_host<'a>(&self, mut peers: impl Iterator<Item = &'a Self>) {
        if !self.has_served.load(Relaxed)
            && let Some(peer) = peers.find(|peer| peer.has_served.load(Relaxed))
        {
            let host = peer.served_host.lock().clone();
            *self.served_host.lock() = host;
        }
    }

    pub(super) fn set_ejected(&self, cause: Option<&str>) {
        // Every worker reads this for every request, so it is written only when it changes.
        if self.ejected.load(Relaxed) != cause.is_some() {
            self.ejected.store(cause.is_some(), Relaxed);
            match cause {
                Some(cause) => tracing::warn!(backend = self.name, cause, "a backend was ejected"),
                None => tracing::info!(backend = self.name, "a backend is no longer ejected"),
            }
        }
    }

    /// Lets one safe request through to an ejected backend.
    pub(super) fn offer_trial(&self) {
        self.trial.store(SAFE_TRIAL, Relaxed);
    }

    /// Lets any request take a trial that is still on offer.
    pub(super) fn open_trial(&self) {
        let _ = self.trial.compare_exchange(SAFE_TRIAL, ANY_TRIAL, Relaxed, Relaxed);
    }

    pub(super) fn withdraw_trial(&self) {
        self.take_trial(true);
    }

    pub(super) fn take_trial(&self, is_safe: bool) -> bool {
        let least = if is_safe { SAFE_TRIAL } else { ANY_TRIAL };
        self.trial.load(Relaxed) >= least && self.trial.swap(NO_TRIAL, Relaxed) >= least
    }

    pub(super) fn mark_unreachable(&self, error: &io::Error) {
        self.meter.failures.inc();
        self.set_health(self.after_failed_dial(error), error);
    }

    /// Logs one failure a second, so that a failing backend cannot flood the log.
    pub(super) fn suspect(&self, error: &dyn Display) {
        self.meter.failures.inc();
        if !self.suspect.swap(true, Relaxed) {
            tracing::warn!(backend = self.name, %error, "a request to a backend failed");
        }
    }

    /// It has answered a request, which is as good as a probe unless it has a health path.
    pub(super) fn on_heard(&self) {
        if self.liveness() == Health::Failing && !self.config().settings.has_health_check() {
            self.set_health(Health::Up, &"it answered a request");
        }
    }

    /// Whether to probe it now, when it has just been `heard` from, or been `silent` while requests waited.
    pub(super) fn wants_probe(&self, heard: bool, silent: bool) -> bool {
        let is_suspect = self.suspect.load(Relaxed) && !heard;
        self.config().settings.has_health_check() || silent || is_suspect || self.liveness() != Health::Up
    }

    /// Lets the next failure be logged.
    pub(super) fn clear_suspicion(&self) {
        if self.suspect.load(Relaxed) {
            self.suspect.store(false, Relaxed);
        }
    }

    pub(super) async fn probe(self: Arc<Self>) {
        self.clear_suspicion();
        let outcome = match self.dialer.dial(None).await {
            Ok(connection) => self.ask(connection).await.map_err(|cause| (Health::Failing, cause)),
            Err(error) if descriptors::is_shortage(&error) => return,
            Err(error) => Err((self.after_failed_dial(&error), error.to_string())),
        };
        match outcome {
            Ok(()) => self.set_health(Health::Up, &"it passed a probe"),
            Err((health, cause)) => self.set_health(health, &cause),
        }
    }

    /// What a new edge knows it by.
    pub(super) fn name_in(&self, pool: &str) -> String {
        format!("{pool} {}", self.name)
    }

    /// What a new edge knows it by in another pool, which must ask it the same.
    pub(super) fn service(&self) -> String {
        let settings = &self.config().settings;
        let name = settings.server_name.as_ref().map_or("", |name| name.as_str());
        let path = settings.health_path.as_ref().map_or("", |path| path.as_str());
        let grpc = settings.grpc_health.as_ref().map(|service| format!("grpc:{service}")).unwrap_or_default();
        format!("{} {name} {path}{grpc}", self.name)
    }

    pub(super) fn failure(&self) -> Option<FailedProbe> {
        (self.liveness() == Health::Failing).then(|| FailedProbe {
            host: self.served_host.lock().as_ref().map(Authority::to_string).unwrap_or_default(),
            is_mute: self.is_mute(),
            service: self.service(),
            spared_pools: Vec::new(),
        })
    }

    /// Takes on the old edge's verdict, until it passes a probe.
    pub(super) fn inherit_failure(&self, failure: &FailedProbe) {
        *self.served_host.lock() = failure.host.parse().ok();
        self.set_health(Health::Failing, &"the edge before this one had taken it out");
        self.ignores_probes.fetch_or(failure.is_mute, Relaxed);
        self.set_mute(failure.is_mute);
    }

    /// Probes a whole `pool` that has had no requests.
    ///
    /// Some servers drop `OPTIONS`. So with no health check only silence counts, and only beside a peer that answers.
    pub(super) async fn survey(pool: &[Arc<Self>]) {
        let answers = join_all(pool.iter().map(|backend| timeout(SURVEY_LIMIT, backend.sound()))).await;
        if answers.contains(&Ok(true)) {
            for silent in pool.iter().filter(|backend| backend.ignores_probes()) {
                silent.set_health(Health::Failing, &"its probe got no answer");
            }
        }
    }

    /// Returns whether it has passed a probe. Only a health check can take it out.
    async fn sound(self: &Arc<Self>) -> bool {
        if self.config().settings.has_health_check() || self.liveness() == Health::Failing {
            self.clone().probe().await;
            return self.liveness() == Health::Up;
        }
        let Ok(connection) = self.dialer.dial(None).await else { return false };
        self.ask(connection).await.is_ok()
    }

    /// A frozen backend stops taking connections once its queue is full, and is frozen still.
    fn after_failed_dial(&self, error: &io::Error) -> Health {
        let is_frozen = error.kind() == io::ErrorKind::TimedOut && self.liveness() == Health::Failing;
        if is_frozen { Health::Failing } else { Health::Unreachable }
    }

    pub(super) fn liveness(&self) -> Health {
        [Health::Up, Health::Unproven, Health::Ejected, Health::Failing, Health::Unreachable]
            [usize::from(self.health.load(Relaxed))]
    }

    pub(super) fn probe_head(&self, path: Option<&str>) -> Head {
        let served = self.served_host.lock().clone().filter(|_| path.is_none());
        let config = self.config();
        let named =
            config.settings.server_name.as_ref().map_or(self.dialer.endpoint.authority.as_str(), |name| name);
        let host = served.as_ref().map_or(named, Authority::as_str);
        let method = if path.is_some() { Method::GET } else { Method::OPTIONS };
        let uri = format!("https://{host}{}", path.unwrap_or("/"));
        Head::bare(method, uri.parse().expect("the host and the path were checked"))
    }

    /// A health path must answer 2xx, and gRPC's check `SERVING`. Without either, any answer to `OPTIONS /` shows life.
    async fn ask(&self, mut connection: Connection) -> Result<(), String> {
        let settings = &self.config.load_full().settings;
        let path = settings.health_path.as_ref().map(|path| path.as_str());
        let (head, body) = match &settings.grpc_health {
            Some(service) => {
                let uri = self.probe_head(Some(grpc_health::PATH)).uri;
                (Head::own(Method::POST, uri, &grpc_health::FIELDS), grpc_health::question(service))
            }
            None => (self.probe_head(path), Body::empty()),
        };
        let exchange = async {
            match connection.send(&head, body, Expect::No).await {
                Ok(response) if settings.grpc_health.is_some() => {
                    grpc_health::judge(response, &mut connection).await
                }
                Ok(response) if path.is_none() || response.status.is_success() => Ok(()),
                Ok(response) => Err(format!("its health path answered {}", response.status)),
                Err(SendError::Failed(error)) => Err(format!("its probe failed: {error}")),
                Err(_) => Err("it turned its probe down".into()),
            }
        };
        let outcome = unless_stalled(PROBE_TIMEOUT, || false, exchange).await;
        self.ignores_probes.store(outcome.is_none(), Relaxed);
        outcome.unwrap_or_else(|| Err("its probe got no answer".into()))
    }

    fn set_health(&self, health: Health, cause: &dyn Display) {
        if health != Health::Failing {
            self.ignores_probes.store(false, Relaxed);
            self.set_mute(false);
        }
        let before = self.health.swap(health as u8, Relaxed);
        match health {
            _ if before == health as u8 => {}
            Health::Up if before == Health::Unproven as u8 => {}
            Health::Up => tracing::info!(backend = self.name, %cause, "a backend is back in its pool"),
            _ => tracing::warn!(backend = self.name, %cause, "a backend left its pool"),
        }
    }
}
