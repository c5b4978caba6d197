//! Starts, reloads and drains an edge.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::admin;
use crate::cache::check_purge_list;
use crate::config::{Config, ConfigError};
use crate::metrics::Setup;
use crate::parts::{Parts, leave_unused, ledger_options};
use crate::plain_http::PlainHttp;
use crate::running::Running;
use crate::source::Source;
use crate::spool;
use crate::start_error::StartError;
use crate::succession::{self, Alarm, Call, Offered, Succession};

const NO_HAND_OVER: &str = "Only an edge with the same `listen` address hands over";
/// A dying process closes its sockets one at a time. A new edge waits this long for the ports.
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
    http_addr: Option<SocketAddr>,
    started_with: Config,
    succession: AbortHandle,
    calls: tokio::sync::Mutex<mpsc::UnboundedReceiver<Call>>,
    _tasks: JoinSet<()>,
}

/// How an edge comes by its ports.
#[derive(Clone, Copy)]
enum Start {
    Fresh,
    /// From an old edge whose successor has died.
    Restart,
    TakingOver,
}

impl Edge {
    /// Opens the ledger, binds the addresses and starts serving.
    ///
    /// If an old edge is still finishing its work there, and no edge serves, that one hands over the ports.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        Self::start_with(config, || ()).await
    }

    /// The same, and calls `prepare` on each worker's thread, inside its runtime, before that serves.
    pub async fn start_with(config: Config, prepare: fn()) -> Result<Self, StartError> {
        match Box::pin(Self::launch(config.clone(), prepare, Start::Fresh)).await {
            Err(error @ StartError::Serve(_)) if error.is_port_taken() => {
                Self::launch_after_old_edge(config, prepare, Start::Restart).await.or(Err(error))
            }
            outcome => outcome,
        }
    }

    /// The same, with the ports and the cache of the edge that runs on the same `listen` address, if one does.
    ///
    /// That one finishes its open work and is then [called](Self::next_call) to leave. If this fails, it goes on.
    pub async fn take_over(config: Config, prepare: fn()) -> Result<Self, StartError> {
        Self::launch_after_old_edge(config, prepare, Start::TakingOver).await.map_err(|error| {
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

    /// The process that took the ports of this `listen` address last, while it or its old edge runs.
    pub fn process_on(config: &Config) -> Option<u32> {
        succession::process_on(config.listen)
    }

    /// Starts over if the old edge goes before it has yielded.
    async fn launch_after_old_edge(config: Config, prepare: fn(), start: Start) -> Result<Self, StartError> {
        let launch = || Box::pin(Self::launch(config.clone(), prepare, start));
        match launch().await {
            Err(error) if error.has_old_edge_gone() => {}
            outcome => return outcome,
        }
        tracing::warn!("the running edge has gone before it handed over, so this one starts over");
        let limit = Instant::now() + DYING_LIMIT;
        loop {
            match launch().await {
                Err(error)
                    if (error.has_old_edge_gone() || error.is_port_taken()) && Instant::now() < limit => {}
                outcome => return outcome,
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn launch(config: Config, prepare: fn(), start: Start) -> Result<Self, StartError> {
        let config = config.placed()?;
        let refused = |error| StartError::TakeOver(config.listen, error);
        let workers = config.settings.worker_count();
        let asked_at = Instant::now();
        let offered = match start {
            Start::Fresh => None,
            Start::Restart => Offered::ask(config.listen, workers, false).await.map_err(refused)?,
            Start::TakingOver => Offered::ask(config.listen, workers, true).await.map_err(refused)?,
        };
        let parts = match &offered {
            Some(Offered { arrival, .. }) => {
                Parts::new(&config, arrival.testimony(), arrival.listed_names()).await?
            }
            None => Parts::new(&config, None, &[]).await?,
        };
        let ledger = parts.payments.ledger.clone();
        let edge = Self::serve(config, parts, offered, asked_at, prepare).await;
        if edge.is_err() {
            leave_unused(&ledger).await;
        }
        edge
    }

    async fn serve(
        config: Config,
        parts: Parts,
        offered: Option<Offered>,
        asked_at: Instant,
        prepare: fn(),
    ) -> Result<Self, StartError> {
        let refused = |error| StartError::TakeOver(config.listen, error);
        let builder = parts.configure_server(&config);
        let (listener, admin, mut arrival) = match offered {
            None => (builder.bind(config.listen), None, None),
            Some(Offered { ports, admin, snapshot, mut arrival }) => {
                let cached_responses = parts.cache.read_snapshot(snapshot, &config, asked_at).await;
                arrival.prove(&parts, &config).await.map_err(refused)?;
                tracing::info!(cached_responses, "taking over");
                (builder.inherit(ports), admin, Some(arrival))
            }
        };
        let listener = listener.map_err(StartError::Serve)?;
        parts.cache.follow_purges(&config);
        let admin_failed = |error| StartError::Admin(config.settings.admin, error);
        let (admin, narrower_admin) =
            admin::listen(config.settings.admin, admin).await.map_err(admin_failed)?;
        let admin_addr = admin.local_addr().map_err(admin_failed)?;
        let server = listener.serve_handlers(parts.proxies(prepare)).map_err(StartError::Serve)?;
        let plain = config.http_listen().map(|address| {
            if config.settings.tcp && collide(address, config.listen) {
                return Err(StartError::Http(address, io::Error::other("`listen` has that port")));
            }
            PlainHttp::bind(address, &config, server.local_addr().port(), arrival.is_some())
                .map_err(|error| StartError::Http(address, error))
        });
        let plain = plain.transpose()?;
        let http_addr = plain.as_ref().and_then(|plain| plain.local_addr().ok());
        if let Some(arrival) = &mut arrival {
            arrival.take_ports(&parts).await.map_err(refused)?;
        }

        let running = Arc::new(Running::new(server, parts, &config));
        running.announce();
        running.server.log_unreadable_requests(config.settings.access_log);
        running.server.take_charge();
        let mut tasks = JoinSet::new();
        let admin = Arc::new(admin);
        tasks.spawn(admin::serve(admin.clone(), running.clone(), running.yielded.clone()));
        if let Some(listener) = narrower_admin {
            tasks.spawn(admin::serve(listener.into(), running.clone(), running.old_edge_gone.clone()));
        }
        if let Some(plain) = plain {
            tasks.spawn(plain.serve(running.yielded.clone().cancelled_owned()));
        }
        let (caller, calls) = mpsc::unbounded_channel();
        let succession = tasks.spawn(Succession::new(running.clone(), arrival, admin, caller).run());
        tasks.spawn(crate::renewal::follow(running.clone()));
        tasks.spawn(follow_ledger(running.clone()));
        Ok(Self {
            running,
            admin_addr,
            http_addr,
            started_with: config,
            succession,
            calls: calls.into(),
            _tasks: tasks,
        })
    }

    /// Finds what would keep an edge from starting, as far as that needs no connection. It changes nothing.
    pub fn check(config: &Config) -> Result<(), StartError> {
        config.clone().placed()?.check_dates(&[])?;
        // An edge starts without it, or one slip in that list would stop the whole fleet's payments at their next restart.
        if let Some(Source::File(path)) = &config.purge_list {
            let unusable = |cause| ConfigError(format!("`purge_list`: {}: {cause}", path.display()));
            check_purge_list(path).map_err(unusable)?;
        }
        ledger_options(config).check()?;
        spool::check_folder(&config.spool_dir)
            .map_err(|error| StartError::Spool(config.spool_dir.clone(), error))?;
        let (admin, listen) = (config.settings.admin, config.listen);
        let taken = |by| io::Error::new(io::ErrorKind::AddrInUse, format!("`{by}` has that port"));
        if config.settings.tcp && collide(admin, listen) {
            return Err(StartError::Admin(admin, taken("listen")));
        }
        match config.http_listen() {
            Some(http) if config.settings.tcp && collide(http, listen) => {
                return Err(StartError::Http(http, taken("listen")));
            }
            Some(http) if collide(http, admin) => return Err(StartError::Http(http, taken("admin"))),
            Some(_) | None => {}
        }
        Ok(larkwire_ledger::check_stores(&config.ledger)?)
    }

    /// The address that clients connect to.
    pub fn local_addr(&self) -> SocketAddr {
        self.running.server.local_addr()
    }

    /// The totals of its server, which `/metrics` shows too.
    pub fn stats(&self) -> larkwire_server::Stats {
        self.running.server.stats()
    }

    /// The address of `/metrics`, `/health` and `/ready`.
    pub fn admin_addr(&self) -> SocketAddr {
        self.admin_addr
    }

    /// The address for plain HTTP, if it has one.
    pub fn http_addr(&self) -> Option<SocketAddr> {
        self.http_addr
    }

    /// Applies new certificates, routes and pools. No connection is dropped, and requests under way finish
    /// by the old rules.
    ///
    /// Returns the names of changed settings that need a new edge. If there are any, nothing is applied.
    ///
    /// It changes nothing, and fails, if a route would come to disagree with the ledger, and so take no payment.
    pub fn reload(&self, config: &Config) -> Result<Vec<&'static str>, ConfigError> {
        let mut current = self.running.config.lock();
        let config =
            &config.clone().placed_since(&self.started_with).inspect_err(|_| self.note_failed_reload())?;
        config.check_dates(&current.lapsed_chains()).inspect_err(|_| self.note_failed_reload())?;
        let pending = self.started_with.needing_restart(config);
        if !pending.is_empty() {
            return Ok(pending);
        }
        // This is the first change, and the last step that can fail.
        self.running.parts.payments.terms.reload(config).inspect_err(|_| self.note_failed_reload())?;
        if !self.started_with.has_same_secret(config) {
            tracing::warn!(
                "resets and connection IDs keep the secret of the old `key` until the edge is replaced: set `secret_file`"
            );
        }
        *self.running.setup.lock() = Setup::new(config);
        self.running.server.set_tls(config.tls.clone());
        self.running.server.log_unreadable_requests(config.settings.access_log);
        self.running.parts.install_routes(config);
        *self.running.purgers.lock() = config.purgers;
        self.running.parts.cache.follow_purges(config);
        self.running.parts.follow_directory(config);
        self.running.announce();
        *current = Arc::new(config.clone());
        Ok(Vec::new())
    }

    /// Sets `larkwire_reload_failed` until the next [reload](Self::reload). Call it if new settings cannot be read.
    pub fn note_failed_reload(&self) {
        self.running.setup.lock().has_reload_failed = true;
    }

    /// Notes a failed reload whenever `alarm` is raised, while no other edge has taken over.
    pub async fn heed(&self, alarm: &Alarm) -> Infallible {
        alarm.listen(|| !self.running.yielded.is_cancelled(), || self.note_failed_reload()).await
    }

    /// Waits until another process wants something of the program that runs this edge.
    pub async fn next_call(&self) -> Call {
        self.calls.lock().await.recv().await.unwrap_or(Call::Leave)
    }

    /// Waits until another edge has taken over. Gives that one's process, if this one can see it.
    pub async fn yielded(&self) -> Option<u32> {
        self.running.yielded.cancelled().await;
        *self.running.new_process.get().expect("it is set first")
    }

    /// Returns once each worker has had a turn, so it never does while one hangs.
    pub async fn visit_workers(&self) {
        let visits =
            Vec::from_iter(self.running.parts.runtimes.lock().iter().map(|runtime| runtime.spawn(async {})));
        futures_util::future::join_all(visits).await;
    }

    /// Sends clients elsewhere with GOAWAY and gives their requests `drain_timeout` to end. Then it waits
    /// for every payment in flight, which `stream_timeout` bounds once its client has gone, and for the ledger.
    ///
    /// If the edge that this one took over from still runs, that is called to leave, and waited for.
    pub async fn drain(&self) {
        let edge = &self.running;
        edge.draining.cancel();
        edge.end_requests(edge.drain_timeout).await;
        edge.parts.payments.finish(LEDGER_WAIT).await;
        if let Err(error) = edge.parts.payments.ledger.close().await {
            tracing::warn!(%error, "stopping while the ledger is down: run `larkwire ledger list` once it is back");
        }
        edge.close_backends().await;
        edge.parts.flush_spans().await;
        edge.old_edge_gone.cancelled().await;
        self.succession.abort();
    }

    /// Ends the open requests now. A write that may have run is first told that its outcome is unknown.
    pub async fn cut_requests(&self) {
        self.running.end_requests(Duration::ZERO).await;
    }
}

/// Whether two listeners cannot both be bound.
fn collide(one: SocketAddr, other: SocketAddr) -> bool {
    let overlaps = one.ip() == other.ip()
        || one.is_ipv4() == other.is_ipv4() && [one, other].iter().any(|it| it.ip().is_unspecified());
    one.port() != 0 && one.port() == other.port() && overlaps
}

/// Keeps the stamp in the SETTINGS of new connections fresh, and the routes checked against the ledger.
async fn follow_ledger(edge: Arc<Running>) {
    loop {
        edge.announce();
        edge.parts.payments.terms.review();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
