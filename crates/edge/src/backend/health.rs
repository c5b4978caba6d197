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
use http::uri::Authority;
use http::{Method, StatusCode};
use larkwire_runtime::Body;
use larkwire_server::Protocol;
use tokio::time::timeout;

use super::affinity::Point;
use super::closing::Closing;
use super::complaints::Complaints;
use super::condition::{Condition, Echo, Event, Health};
use super::connection::{Connection, Dialer, Unprocessed};
use super::expect::{Expect, Habit};
use super::http2::Purpose;
use super::probe::Probing;
use super::probe_host::{Evidence, ProbeHost};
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
    pub(super) point: Point,
    pub(super) dialer: Arc<Dialer>,
    config: ArcSwap<PoolConfig>,
    pub(super) habit: Habit,
    pub(super) lent: descriptors::Lent,
    pub(super) probing: Probing,
    pub(super) closing: Closing,
    pub(super) meter: Arc<BackendMeter>,
    /// Only [`Self::note`] writes it.
    condition: AtomicU8,
    pub(super) probe_host: ProbeHost,
    pub(super) complaints: Complaints,
    /// Which requests may take the one trial that an ejected backend is due.
    trial: AtomicU8,
    suspect: AtomicBool,
}

const NO_ANSWER: &str = "its probe got no answer";

const NO_TRIAL: u8 = 0;
const SAFE_TRIAL: u8 = 1;
const ANY_TRIAL: u8 = 2;

impl Backend {
    /// It is as healthy as the `earlier` backend at its URL.
    pub(super) fn new(
        dialer: Dialer,
        config: Arc<PoolConfig>,
        meter: Arc<BackendMeter>,
        closing: Closing,
        earlier: Option<&Self>,
    ) -> Self {
        let probe_host = ProbeHost::default();
        if let Some((evidence, host)) = earlier.map(|earlier| earlier.probe_host.loan()) {
            probe_host.offer(host.as_ref(), evidence);
        }
        Self {
            name: dialer.endpoint.url(),
            point: Point::of(dialer.endpoint.url().as_bytes()),
            dialer: Arc::new(dialer),
            config: config.into(),
            condition: AtomicU8::new(earlier.map(|it| it.condition().for_twin()).unwrap_or_default().into()),
            probe_host,
            complaints: Complaints::default(),
            suspect: AtomicBool::new(false),
            habit: Habit::default(),
            lent: descriptors::Lent::default(),
            probing: Probing::new(),
            closing,
            meter,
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

    pub(super) fn condition(&self) -> Condition {
        self.condition.load(Relaxed).into()
    }

    pub(crate) fn health(&self) -> Health {
        self.condition().health()
    }

    /// Applies an event, and logs what it changes with its `cause`.
    pub(super) fn note(&self, event: Event, cause: &dyn Display) {
        // Every worker reads it for every request, so it is written only when it changes.
        let change = |bits| Some(Condition::from(bits).after(event).into()).filter(|&after| after != bits);
        let Ok(before) = self.condition.fetch_update(Relaxed, Relaxed, change).map(Condition::from) else {
            return;
        };
        let after = before.after(event);
        let backend = &self.name;
        match (before.liveness, after.liveness) {
            (before, after) if before == after => {}
            (_, Health::Unproven) | (Health::Unproven, Health::Up) => {}
            (_, Health::Up) => tracing::info!(backend, %cause, "a backend is back in its pool"),
            _ => tracing::warn!(backend, %cause, "a backend left its pool"),
        }
        match (before.is_ejected, after.is_ejected) {
            (false, true) => tracing::warn!(backend, cause = cause.to_string(), "a backend was ejected"),
            (true, false) => tracing::info!(backend, "a backend is no longer ejected"),
            _ => {}
        }
    }

    /// How a request that has a body, and may run only once, uses `expect: 100-continue`.
    pub(super) fn expect(&self, rules: &RouteSettings) -> Expect {
        if !self.is_http2() && self.config().settings.expect_continue {
            self.habit.expect(rules)
        } else {
            Expect::No
        }
    }

    /// Notes the host of a request that was meant for it, and that got this `status`.
    pub(super) fn note_host(&self, head: &Head, status: Option<StatusCode>) {
        self.probe_host.offer(head.uri.authority(), Evidence::of(status));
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
        self.note_failed_dial(error);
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
        if !self.config().settings.has_health_check() {
            self.note(Event::Heard, &"it answered a request");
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
        match self.dialer.dial(Purpose::default()).await {
            Ok(connection) => {
                let (echo, cause) = self.ask(connection).await;
                if echo == Echo::Bad {
                    self.probe_host.doubt();
                }
                self.note(Event::Probed(echo), &cause);
            }
            Err(error) if descriptors::is_shortage(&error) => {}
            Err(error) => self.note_failed_dial(&error),
        }
    }

    /// What a probe gets, if it can connect. Its health is left as it is.
    pub(super) async fn echo(&self) -> Option<Echo> {
        let connection = self.dialer.dial(Purpose::default()).await.ok()?;
        Some(self.ask(connection).await.0)
    }

    /// Whether it passes its health check. With none it need only take a connection, since some servers drop `OPTIONS`.
    pub(super) async fn is_reached(&self) -> bool {
        if self.config().settings.has_health_check() {
            return self.liveness() == Health::Up;
        }
        matches!(timeout(PROBE_TIMEOUT, self.dialer.dial(Purpose::default())).await, Ok(Ok(_)))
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
        let host = settings.host.as_ref().map(|host| format!(" {}", **host)).unwrap_or_default();
        format!("{} {name} {path}{grpc}{host}", self.name)
    }

    pub(super) fn failure(&self) -> Option<FailedProbe> {
        (self.liveness() == Health::Failing).then(|| FailedProbe {
            host: self.probe_host.get().as_ref().map(Authority::to_string).unwrap_or_default(),
            is_mute: self.condition().is_mute,
            service: self.service(),
            spared_pools: Vec::new(),
        })
    }

    /// Takes on the old edge's verdict, until it passes a probe.
    pub(super) fn inherit_failure(&self, failure: &FailedProbe) {
        self.probe_host.offer(failure.host.parse().ok().as_ref(), Evidence::Asked);
        self.note(
            Event::Inherited { is_mute: failure.is_mute },
            &"the edge before this one had taken it out",
        );
    }

    /// Probes a whole `pool` that has had no requests.
    ///
    /// Some servers drop `OPTIONS`. So with no health check only silence counts, and only beside a peer that answers.
    pub(super) async fn survey(pool: &[Arc<Self>]) {
        let answers = join_all(pool.iter().map(|backend| timeout(SURVEY_LIMIT, backend.sound()))).await;
        if answers.contains(&Ok(true)) {
            for silent in pool.iter().filter(|backend| backend.condition().ignores_probes) {
                silent.note(Event::Probed(Echo::Silence), &NO_ANSWER);
            }
        }
    }

    /// Returns whether it has passed a probe. Only a health check can take it out.
    async fn sound(self: &Arc<Self>) -> bool {
        if self.config().settings.has_health_check() || self.liveness() == Health::Failing {
            self.clone().probe().await;
            return self.liveness() == Health::Up;
        }
        let Some(echo) = self.echo().await else { return false };
        self.note(Event::Sounded(echo), &"");
        echo == Echo::Good
    }

    fn note_failed_dial(&self, error: &io::Error) {
        self.note(Event::DialFailed { timed_out: error.kind() == io::ErrorKind::TimedOut }, error);
    }

    pub(super) fn liveness(&self) -> Health {
        self.condition().liveness
    }

    /// It has the forwarding headers of any request, since a backend may turn away whatever lacks them.
    pub(super) fn probe_head(&self, method: Method, path: Option<&str>) -> Head {
        let served = self.probe_host.get().filter(|_| path.is_none());
        let config = self.config();
        let named = match (&config.settings.host, &config.settings.server_name) {
            (Some(host), _) => host.as_str(),
            (None, Some(name)) => name.as_str(),
            (None, None) => self.dialer.endpoint.authority.as_str(),
        };
        let host = served.as_ref().map_or(named, Authority::as_str);
        let uri = format!("https://{host}{}", path.unwrap_or("/"));
        let mut head = Head::bare(method, uri.parse().expect("the host and the path were checked"));
        head.state_forwarding(
            self.dialer.own_address(),
            if self.is_http2() { Protocol::Http2 } else { Protocol::Http1 },
        );
        head
    }

    /// A health path must answer 2xx, and gRPC's check `SERVING`. Without either, any answer to `OPTIONS /` shows life.
    async fn ask(&self, mut connection: Connection) -> (Echo, String) {
        let settings = &self.config.load_full().settings;
        let path = settings.health_path.as_ref().map(|path| path.as_str());
        let (head, body) = match &settings.grpc_health {
            Some(service) => {
                let mut head = self.probe_head(Method::POST, Some(grpc_health::PATH));
                grpc_health::FIELDS.into_iter().for_each(|(name, value)| head.set(name, value));
                (head, grpc_health::question(service))
            }
            None if path.is_some() => (self.probe_head(Method::GET, path), Body::empty()),
            None => (self.probe_head(Method::OPTIONS, None), Body::empty()),
        };
        let exchange = async {
            match connection.send(&head, body, Expect::No).await {
                Ok(response) if settings.grpc_health.is_some() => {
                    grpc_health::judge(response, &mut connection).await
                }
                Ok(response) if path.is_none() || response.status.is_success() => Ok(()),
                Ok(response) => Err(format!("its health path answered {}", response.status)),
                Err(SendError::Failed(error)) => Err(format!("its probe failed: {error}")),
                Err(SendError::NotProcessed(Unprocessed::Handshake(error))) => Err(error.to_string()),
                Err(_) => Err("it turned its probe down".into()),
            }
        };
        match unless_stalled(PROBE_TIMEOUT, || false, exchange).await {
            Some(Ok(())) => (Echo::Good, "it passed a probe".into()),
            Some(Err(cause)) => (Echo::Bad, cause),
            None => (Echo::Silence, NO_ANSWER.into()),
        }
    }
}
