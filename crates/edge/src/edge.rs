//! Starts, reloads and drains an edge.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use larkwire::Server;
use larkwire::server::Builder;
use larkwire_ledger::{Ledger, WitnessFolder};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::admin;
use crate::backend::Backends;
use crate::cache::Cache;
use crate::config::{Config, ConfigError};
use crate::directory::Served;
use crate::head::Head;
use crate::metrics::{Metrics, Setup};
use crate::payments::{MAX_STORED_BYTES, Payments, Terms};
use crate::proxy::{Live, Proxy};
use crate::rate_limit::RateLimits;
use crate::routes::Routes;
use crate::running::Running;
use crate::spool::{self, Disk, Spool};
use crate::succession::{self, Alarm, Call, Door, Elder, Inheritance, Kin};

const NO_HAND_OVER: &str =
    "Only an edge with the same `listen` address hands over, and one of 0.3.0 or earlier needs a restart";
/// A dying process closes its sockets one at a time. Its heir waits this long for the ports.
const DYING_LIMIT: Duration = Duration::from_secs(10);
/// How long a drain waits for a ledger that has yet to get an outcome. A failover takes up to 45 s.
const LEDGER_WAIT: Duration = Duration::from_secs(60);

/// A running edge. Dropping it stops it at once, as a crash would. [`Edge::drain`] stops it gently.
///
/// Requests are served on threads of its own. The Tokio runtime that it is started in runs the admin
/// address and the health probes.
pub struct Edge {
    running: Arc<Running>,
    admin_addr: SocketAddr,
    started_with: Config,
    reloading: Mutex<()>,
    kin: Arc<Kin>,
    calls: tokio::sync::Mutex<mpsc::UnboundedReceiver<Call>>,
    _tasks: JoinSet<()>,
}

/// How an edge comes by its ports.
#[derive(Clone, Copy)]
enum Start {
    Fresh,
    TakingOver,
}

/// Why an edge could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The clients' address is taken or not allowed, or a worker cannot be started.
    #[error(transparent)]
    Serve(io::Error),
    /// The admin address is taken or not allowed.
    #[error("cannot listen on the admin address {0}")]
    Admin(SocketAddr, #[source] io::Error),
    /// The edge that runs on this address has not handed over, and goes on.
    #[error("cannot take over from the edge on {0}")]
    TakeOver(SocketAddr, #[source] io::Error),
    /// The edge that runs on this address keeps its settings.
    #[error("cannot reload the edge on {0}")]
    Reload(SocketAddr, #[source] io::Error),
    /// No file can be made where long bodies are to be kept.
    #[error("cannot keep long bodies in {}: set `spool_dir` or TMPDIR to a folder that the edge may write in", .0.display())]
    Spool(PathBuf, #[source] io::Error),
    /// The ledger's location or settings are wrong. One that is merely down is no error.
    #[error(transparent)]
    Ledger(#[from] larkwire_ledger::Error),
    /// The routes leave unsaid what this ledger needs to have stated.
    #[error(transparent)]
    Routes(#[from] ConfigError),
}

impl StartError {
    fn has_elder_gone(&self) -> bool {
        matches!(self, Self::TakeOver(_, error) if error.kind() == io::ErrorKind::UnexpectedEof)
    }

    fn is_port_taken(&self) -> bool {
        matches!(self, Self::Serve(error) | Self::Admin(_, error) if error.kind() == io::ErrorKind::AddrInUse)
    }
}

impl Edge {
    /// Opens the ledger, binds the addresses and starts serving.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        Self::start_with(config, || ()).await
    }

    /// The same, and calls `prepare` on each worker's thread, inside its runtime, before that serves.
    pub async fn start_with(config: Config, prepare: fn()) -> Result<Self, StartError> {
        Self::launch(config, prepare, Start::Fresh).await
    }

    /// The same, with the ports and the cache of the edge that runs on the same `listen` address, if one does.
    ///
    /// That one finishes its connections and is then [called](Self::next_call) to leave. If this fails or is dropped, it goes on.
    pub async fn take_over(config: Config, prepare: fn()) -> Result<Self, StartError> {
        Self::launch_as_heir(config, prepare).await.map_err(|error| {
            let explain = |error: io::Error| match error.kind() {
                io::ErrorKind::AddrInUse => io::Error::new(error.kind(), format!("{error}. {NO_HAND_OVER}")),
                _ => error,
            };
            match error {
                StartError::Serve(error) => StartError::Serve(explain(error)),
                other => other,
            }
        })
    }

    /// Has the edge on this `listen` address [called](Call::Reload) to reload, and says whether that was enough.
    pub async fn ask_for_reload(config: &Config, launch: Vec<u8>) -> Result<bool, StartError> {
        succession::ask_for_reload(config.listen, launch)
            .await
            .map_err(|error| StartError::Reload(config.listen, error))
    }

    /// Starts over if the elder goes before it has yielded. Nothing of its offer is kept, since the cache may lack removals.
    async fn launch_as_heir(config: Config, prepare: fn()) -> Result<Self, StartError> {
        let launch = || Self::launch(config.clone(), prepare, Start::TakingOver);
        match launch().await {
            Err(error) if error.has_elder_gone() => {}
            outcome => return outcome,
        }
        tracing::warn!("the running edge has gone before it handed over, so this one starts over");
        let limit = Instant::now() + DYING_LIMIT;
        loop {
            match launch().await {
                Err(error) if (error.has_elder_gone() || error.is_port_taken()) && Instant::now() < limit => {
                }
                outcome => return outcome,
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn launch(config: Config, prepare: fn(), start: Start) -> Result<Self, StartError> {
        let config = config.placed()?;
        let settings = &config.settings;
        let metrics = Arc::new(Metrics::new());
        let disk = Disk::open(&config.spool_dir, settings.spool_budget.map(|size| size.as_u64()));
        let disk = Arc::new(disk.map_err(|error| StartError::Spool(config.spool_dir.clone(), error))?);
        let count = settings.worker_count();
        let refused = |error| StartError::TakeOver(config.listen, error);
        let mut inheritance = match start {
            Start::Fresh => None,
            Start::TakingOver => Inheritance::ask(config.listen, count).await.map_err(refused)?,
        };
        let opening = open_ledger(&config, inheritance.as_ref().map(|it| it.claim.testimony()));
        let ledger = match &mut inheritance {
            Some(Inheritance { claim, .. }) if claim.testimony().is_empty() => {
                tracing::info!("waiting to see the running edge at work on this ledger");
                tokio::select! {
                    biased;
                    error = claim.until_broken_off() => return Err(refused(error)),
                    ledger = opening => ledger?,
                }
            }
            _ => opening.await?,
        };
        let ledger = ledger.in_zone(settings.zone.as_deref()).in_region(settings.region.as_deref());
        let terms = Terms::new(ledger.clone(), &config)?;
        let payments = Arc::new(Payments::new(ledger, terms, settings, metrics.clone()));

        let workers: Vec<Arc<Mutex<Live>>> = (0..count).map(|_| Arc::default()).collect();
        let backends = Backends::default();
        let rate_limits = RateLimits::default();
        install_routes(&config, &workers, &backends, &rate_limits, &disk, &metrics);

        let cache = Cache::new(settings.cache_budget(), count);
        let directory = Served::new();
        if let Some(inheritance) = &inheritance {
            directory.inherit(inheritance.claim.listed_names());
        }
        directory.follow(&config);
        let make_proxy = {
            let directory = directory.published();
            let cache = cache.clone();
            let (workers, payments, metrics) = (workers.clone(), payments.clone(), metrics.clone());
            move |worker: usize| {
                prepare();
                if worker == 0 {
                    let live = workers[worker].clone();
                    tokio::task::spawn_local(
                        payments.clone().sweep(move || live.lock().routes.settling().into()),
                    );
                }
                Proxy::new(
                    workers[worker].clone(),
                    cache.for_worker(worker),
                    directory.clone(),
                    payments.clone(),
                    metrics.clone(),
                )
            }
        };
        let builder = configure_server(&config, count, &backends, payments.settings(&directory.settings()));

        let (listener, admin, ties, claim) = match inheritance {
            None => (builder.bind(config.listen), None, Vec::new(), None),
            Some(Inheritance { estate, admin, bequest, ties, mut claim }) => {
                let cached_responses = cache.inherit(bequest).await;
                claim.check(&payments, &backends).await.map_err(refused)?;
                tracing::info!(cached_responses, "taking over");
                (builder.inherit(estate), Some(admin), ties, Some(claim))
            }
        };
        let listener = listener.map_err(StartError::Serve)?;
        let admin_failed = |error| StartError::Admin(settings.admin, error);
        let (admin, narrower_admin) = admin::listen(settings.admin, admin).await.map_err(admin_failed)?;
        let admin_addr = admin.local_addr().map_err(admin_failed)?;
        let kin = Kin::new(ties, &cache).await;
        let server = listener.serve_each(make_proxy).map_err(StartError::Serve)?;
        let door = match claim {
            Some(claim) => Some(claim.press(&cache).await.map_err(refused)?),
            None => Door::open(server.local_addr())
                .inspect_err(
                    |error| tracing::warn!(%error, "no edge will be able to take over from this one"),
                )
                .ok(),
        };
        server.log_unreadable_requests(settings.access_log);
        server.take_charge();

        let running = Arc::new(Running {
            server,
            workers,
            backends,
            rate_limits,
            cache,
            directory,
            disk,
            payments,
            metrics,
            purgers: config.purgers.into(),
            setup: Setup::new(&config.tls).into(),
            draining: CancellationToken::new(),
            started: SystemTime::now(),
            has_heir: false.into(),
        });
        let mut tasks = JoinSet::new();
        let (caller, calls) = mpsc::unbounded_channel();
        let grace = *settings.drain_timeout;
        tasks.spawn(
            Elder { edge: running.clone(), door, kin: kin.clone(), admin, grace, calls: caller }.run(),
        );
        tasks.spawn({
            let edge = running.clone();
            let kin = kin.clone();
            async move {
                let mut connections = JoinSet::new();
                let stand_in = async {
                    match narrower_admin {
                        Some(listener) => admin::serve(&listener, &edge, &mut connections).await,
                        None => std::future::pending().await,
                    }
                };
                tokio::select! {
                    () = kin.attend_to_elders(&edge.server, &edge.payments.ledger) => edge.server.forget_elders(),
                    never = stand_in => match never {},
                }
                while connections.join_next().await.is_some() {}
            }
        });
        tasks.spawn(kin.clone().attend_to_deposed());
        tasks.spawn(follow_ledger(running.clone()));
        Ok(Self {
            running,
            admin_addr,
            started_with: config,
            reloading: Mutex::default(),
            kin,
            calls: calls.into(),
            _tasks: tasks,
        })
    }

    /// Finds what would keep an edge from starting, as far as that needs no connection. It changes nothing.
    pub fn check(config: &Config) -> Result<(), StartError> {
        config.clone().placed()?;
        ledger_options(config).check()?;
        spool::check_folder(&config.spool_dir)
            .map_err(|error| StartError::Spool(config.spool_dir.clone(), error))?;
        let (admin, listen) = (config.settings.admin, config.listen);
        let overlaps = admin.ip() == listen.ip()
            || admin.is_ipv4() == listen.is_ipv4()
                && [admin, listen].iter().any(|it| it.ip().is_unspecified());
        if config.settings.tcp && admin.port() != 0 && admin.port() == listen.port() && overlaps {
            return Err(StartError::Admin(
                admin,
                io::Error::new(io::ErrorKind::AddrInUse, "`listen` has that port"),
            ));
        }
        Ok(larkwire_ledger::check_stores(&config.ledger)?)
    }

    /// The address that clients connect to.
    pub fn local_addr(&self) -> SocketAddr {
        self.running.server.local_addr()
    }

    /// The totals of its server, which `/metrics` shows too.
    pub fn stats(&self) -> larkwire::server::Stats {
        self.running.server.stats()
    }

    /// The address of `/metrics`, `/health` and `/ready`.
    pub fn admin_addr(&self) -> SocketAddr {
        self.admin_addr
    }

    /// Applies new certificates, routes and pools. No connection is dropped, and requests under way finish
    /// by the old rules.
    ///
    /// Returns the names of changed settings that need a new edge. If there are any, nothing is applied.
    ///
    /// It changes nothing, and fails, if a route would come to disagree with the ledger, and so take no payment.
    pub fn reload(&self, config: &Config) -> Result<Vec<&'static str>, ConfigError> {
        let _alone = self.reloading.lock();
        let config =
            &config.clone().placed_since(&self.started_with).inspect_err(|_| self.note_failed_reload())?;
        let pending = self.started_with.needing_restart(config);
        if !pending.is_empty() {
            return Ok(pending);
        }
        // This is the first change, and the last step that can fail.
        self.running.payments.terms.reload(config).inspect_err(|_| self.note_failed_reload())?;
        if !self.started_with.has_same_secret(config) {
            tracing::warn!(
                "resets and connection IDs keep the secret of the old `key` until the edge is replaced: set `secret_file`"
            );
        }
        *self.running.setup.lock() = Setup::new(&config.tls);
        self.running.server.set_tls(config.tls.clone());
        self.running.server.log_unreadable_requests(config.settings.access_log);
        let Running { workers, backends, rate_limits, disk, metrics, .. } = &*self.running;
        install_routes(config, workers, backends, rate_limits, disk, metrics);
        *self.running.purgers.lock() = config.purgers;
        self.running.directory.follow(config);
        self.running.announce();
        Ok(Vec::new())
    }

    /// Sets `larkwire_reload_failed` until the next [reload](Self::reload). Call it if new settings cannot be read.
    pub fn note_failed_reload(&self) {
        self.running.setup.lock().has_reload_failed = true;
    }

    /// Notes a failed reload whenever `alarm` is raised, while no other edge has taken over.
    pub async fn heed(&self, alarm: &Alarm) -> Infallible {
        alarm.listen(|| !self.running.has_heir.load(Relaxed), || self.note_failed_reload()).await
    }

    /// Waits until another process wants something of the program that runs this edge.
    pub async fn next_call(&self) -> Call {
        self.calls.lock().await.recv().await.unwrap_or(Call::Leave)
    }

    /// Sends clients elsewhere with GOAWAY and gives their requests `drain_timeout` to end. Then it waits
    /// for every payment in flight, which `stream_timeout` bounds once its client has gone, and for the ledger.
    pub async fn drain(&self) {
        let Running { server, payments, draining, has_heir, .. } = &*self.running;
        draining.cancel();
        if self.running.is_stopping() {
            self.kin.announce_stop();
        }
        let deadline = tokio::time::Instant::now() + *self.started_with.settings.drain_timeout;
        server.drain(*self.started_with.settings.drain_timeout).await;
        if has_heir.load(Relaxed) {
            server.leave().await;
        }
        payments.finish(LEDGER_WAIT).await;
        if let Err(error) = payments.ledger.close().await {
            tracing::warn!(%error, "stopping while the ledger is down: run `larkwire ledger list` once it is back");
        }
        self.running.backends.close(deadline).await;
        self.kin.take_leave().await;
    }
}

async fn open_ledger(config: &Config, elder: Option<Vec<Vec<u8>>>) -> Result<Ledger, StartError> {
    let witnesses = WitnessFolder::of_this_user();
    if witnesses.is_none() {
        tracing::warn!("this user has no state folder, so the edge keeps no witness; set LARKWIRE_WITNESS");
    }
    let start = larkwire_ledger::Start { witnesses, elder, is_unnamed: !config.names_ledger };
    Ok(Ledger::open_with(&config.ledger, ledger_options(config), &start).await?)
}

fn ledger_options(config: &Config) -> larkwire_ledger::Options {
    let retention = *config.settings.key_retention;
    larkwire_ledger::Options { retention, max_response_bytes: MAX_STORED_BYTES, ..Default::default() }
}

fn configure_server(
    config: &Config,
    workers: usize,
    backends: &Backends,
    announced: Vec<(u64, u64)>,
) -> Builder {
    let settings = &config.settings;
    #[cfg_attr(not(feature = "qlog"), expect(unused_mut))]
    let mut protocol = settings.http3.protocol();
    #[cfg(feature = "qlog")]
    protocol.quic.qlog_dir.clone_from(&config.qlog_dir);
    let balancers = settings.proxy_protocol_from.clone();
    let mut builder = Server::builder(config.tls.clone())
        .workers(workers)
        .tcp(settings.tcp)
        .proxy_protocol(move |peer| balancers.contains(peer))
        .protocol(protocol)
        .ailments(backends.ailments.clone())
        .map_only(Head::is_looked_up)
        .extra_settings(announced);
    if let Some(bytes) = settings.http3.connection_memory() {
        builder = builder.connection_memory(bytes);
    }
    if let Some(bytes) = settings.memory_budget() {
        builder = builder.memory_budget(bytes);
    }
    if let Some(id) = settings.edge_id {
        builder = builder.edge_id(id);
    }
    if let Some(network) = &config.network {
        builder = builder.on_network(network.clone(), config.listen);
    }
    builder
}

/// Gives each worker its own routes and connections, over backends that all of them share.
fn install_routes(
    config: &Config,
    workers: &[Arc<Mutex<Live>>],
    backends: &Backends,
    rate_limits: &RateLimits,
    disk: &Arc<Disk>,
    metrics: &Metrics,
) {
    let backends = config.pools.iter().map(|(name, pool)| {
        (name.as_str(), backends.configure(name, pool, &metrics.backends, workers.len()))
    });
    let backends: BTreeMap<&str, Vec<_>> = backends.collect();
    for (index, worker) in workers.iter().enumerate() {
        let pools = backends.iter().map(|(&name, pools)| (name, pools[index].clone())).collect();
        let spool = Arc::new(Spool(disk.clone()));
        let live = Live {
            routes: Routes::new(config, &pools, rate_limits, &spool, metrics),
            balancers: config.settings.forwarded_for_from.clone(),
            access_log: config.settings.access_log,
        };
        let _old = std::mem::replace(&mut *worker.lock(), live);
    }
}

/// Keeps the stamp in the SETTINGS of new connections fresh, and the routes checked against the ledger.
async fn follow_ledger(edge: Arc<Running>) {
    loop {
        edge.announce();
        edge.payments.terms.review();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
