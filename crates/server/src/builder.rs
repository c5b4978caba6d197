//! Configures a server, binds its sockets and starts its workers.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::{io, thread};

use bytes::Bytes;
use http::{Request, Response};
use larkwire_h3::Config;
use larkwire_h3::quic::{Endpoint, EndpointOptions, OldKeys, TicketStore};
use larkwire_runtime::net::{Network, Socket};
use larkwire_runtime::tls::ServerTls;
use larkwire_runtime::{Body, BoxError};
use parking_lot::Mutex;
use tokio::runtime::{LocalOptions, LocalRuntime};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower_service::Service;

use super::admission::Resources;
use super::admitted::Exchange;
use super::ailments::Ailments;
use super::batching::Batching;
use super::handover::Ports;
use super::handover::inlet::{Inlet, OldServer};
use super::handover::tenure::Tenure;
use super::heads::Mapped;
use super::keys::Keys;
use super::memory::{self, MemoryBudget};
use super::proxy_protocol::Balancers;
use super::service::Tower;
use super::sockets;
use super::steering::Steering;
use super::worker::{Parts, Worker};
use super::{Common, Handler, Server, Settings, tcp};

/// How many packets may be on their way from other workers to one worker.
const STRAY_PACKETS: usize = 1024;
/// The tickets for early data may take this part of the memory budget, up to enough to keep 300,000.
const TICKET_SHARE: usize = 64;
const MAX_TICKET_BYTES: usize = 256 << 20;

/// A server's configuration. See [`Server::builder`].
#[derive(Debug)]
#[must_use]
pub struct Builder {
    tls: ServerTls,
    protocol: Config,
    workers: NonZeroUsize,
    tcp: bool,
    memory_budget: Option<usize>,
    ailments: Ailments,
    balancers: Balancers,
    connection_memory: usize,
    mapped: Mapped,
    edge_id: Option<u16>,
    load_balancer_config: u8,
    network: Option<(Arc<dyn Network>, SocketAddr)>,
}

/// A server that holds its port, and has yet to be given a service.
#[derive(Debug)]
pub struct Listener {
    builder: Builder,
    steering: Steering,
    addr: SocketAddr,
    pub(super) ports: Ports,
}

impl Builder {
    pub(super) fn new(tls: ServerTls) -> Self {
        let workers = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self {
            tls,
            protocol: Config::server(),
            workers,
            tcp: true,
            memory_budget: None,
            ailments: Ailments::default(),
            balancers: Balancers::default(),
            connection_memory: memory::DEFAULT_CONNECTION_LIMIT,
            mapped: |_| true,
            edge_id: None,
            load_balancer_config: 0,
            network: None,
        }
    }

    /// How many threads serve, at least one. The default is one for each core.
    pub fn workers(self, workers: usize) -> Self {
        Self { workers: NonZeroUsize::new(workers).unwrap_or(NonZeroUsize::MIN), ..self }
    }

    /// Whether to serve HTTP/2 and HTTP/1.1 on the same TCP port, with `Alt-Svc`. The default is to.
    pub fn tcp(self, tcp: bool) -> Self {
        Self { tcp, ..self }
    }

    /// Requires a header of the PROXY protocol on each TCP connection from an address that `is_balancer`. The client
    /// that it names is then the [`Peer`](super::Peer). The default is to take none.
    pub fn proxy_protocol(
        self,
        is_balancer: impl Fn(std::net::IpAddr) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { balancers: Balancers(Arc::new(is_balancer)), ..self }
    }

    /// Replaces the limits, timers and extensions of [`Config::server`].
    pub fn protocol(self, protocol: Config) -> Self {
        Self { protocol, ..self }
    }

    /// Further SETTINGS to announce, as identifier and value.
    pub fn extra_settings(mut self, settings: Vec<(u64, u64)>) -> Self {
        self.protocol.extra_settings = settings;
        self
    }

    /// The most memory that all clients together may use. It is charged as they use it.
    ///
    /// As it fills, windows shrink, and then new connections and requests are refused. Silent connections are
    /// closed to make room, and so are the largest if their peers use credit that it no longer covers.
    /// The default is three quarters of the machine's or the container's memory.
    pub fn memory_budget(self, bytes: usize) -> Self {
        Self { memory_budget: Some(bytes), ..self }
    }

    /// Has the server tell clients that probe it whether there are any of `ailments`.
    pub fn ailments(self, ailments: Ailments) -> Self {
        Self { ailments, ..self }
    }

    /// The most memory for one connection, with all of its requests: 128 MiB by default, and at least 2 MiB.
    ///
    /// Half is for bulk requests, a quarter for interactive ones, and the rest for buffers. A request
    /// that does not fit is rejected as not processed. Each is charged for its head, 4 KiB, and a body of up to 4 KiB
    /// or 32 KiB of a longer one.
    /// A service counts what else it holds through its [`Allowance`](super::Allowance).
    pub fn connection_memory(self, bytes: usize) -> Self {
        Self { connection_memory: bytes, ..self }
    }

    /// Leaves a field out of an HTTP/3 request's `HeaderMap` unless `wanted` is true of its name.
    ///
    /// The [`HeaderList`](larkwire_runtime::HeaderList) still has them all. A proxy that forwards from the list is spared
    /// checking and hashing each field again.
    pub fn map_only(self, wanted: fn(&[u8]) -> bool) -> Self {
        Self { mapped: wanted, ..self }
    }

    /// The number that a QUIC-LB load balancer reads from this server's connection IDs.
    ///
    /// It must be unique in the fleet and stay the same across restarts. By default it comes from the host's
    /// name and the address.
    pub fn edge_id(self, id: u16) -> Self {
        Self { edge_id: Some(id), ..self }
    }

    /// The number, from 0 to 6, of the QUIC-LB configuration that has this server's key. The default is 0.
    ///
    /// Change it with the secret, so that a load balancer can hold both keys while old connections last.
    ///
    /// # Panics
    ///
    /// If it is over 6.
    pub fn load_balancer_config(self, number: u8) -> Self {
        assert!(number <= 6, "QUIC-LB's configurations are numbered from 0 to 6");
        Self { load_balancer_config: number, ..self }
    }

    /// Serves HTTP/3 at `addr` of a simulated `network`, on which each worker opens a socket for that address.
    ///
    /// The server then takes no UDP port and starts no thread. Its workers are local tasks of the current runtime, and
    /// share one TCP listener.
    #[doc(hidden)]
    pub fn on_network(self, network: Arc<dyn Network>, addr: SocketAddr) -> Self {
        Self { network: Some((network, addr)), ..self }
    }

    /// Takes the port. With port 0 the system picks one that is free for both UDP and TCP.
    pub fn bind(self, addr: SocketAddr) -> io::Result<Listener> {
        let steering = Steering::new(self.workers.get());
        if let Some((network, _)) = &self.network {
            if network.is_taken(addr) {
                return Err(sockets::cannot_listen(addr, &io::ErrorKind::AddrInUse.into()));
            }
            let tcp = if self.tcp { sockets::tcp_listeners(addr, 1)? } else { Vec::new() };
            let ports = Ports { tcp, steering_key: steering.key(), ..Ports::default() };
            return Ok(Listener { builder: self, steering, addr, ports });
        }
        let ports = sockets::bind(addr, self.tcp, &steering)?;
        Ok(Listener { builder: self, steering, addr: ports.udp[0].local_addr()?, ports })
    }

    /// Shares the port of the server that made this [offer](Server::offer), most often in another process.
    ///
    /// The new server does nothing until it is told to [take charge](Server::take_charge).
    pub fn inherit(self, mut ports: Ports) -> io::Result<Listener> {
        let workers = self.workers.get();
        let (addr, listeners) = match self.network {
            Some((_, addr)) => (addr, 1),
            None if ports.udp.len() < workers || ports.feeds.is_empty() => {
                return Err(io::Error::other(format!("the offer lacks sockets for {workers} workers")));
            }
            None => (ports.udp[0].local_addr()?, workers),
        };
        if !self.tcp {
            ports.tcp.clear();
        } else if ports.tcp.is_empty() {
            ports.tcp = sockets::tcp_listeners(addr, listeners)
                .map_err(|error| sockets::cannot_listen(addr, &error))?;
        }
        Ok(Listener { builder: self, steering: Steering::with_key(ports.steering_key, workers), addr, ports })
    }

    /// Serves HTTP/3 alone on a socket of your own, known as `addr`, as tasks of the current runtime.
    ///
    /// It starts no thread, so it works in tokio's paused time.
    pub fn serve_on<S, B>(self, socket: Box<dyn Socket>, addr: SocketAddr, service: S) -> io::Result<Server>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>, Future: Send>
            + Clone
            + Send
            + 'static,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        let (server, mut parts) = self.workers(1).assemble(addr, Steering::new(1), Ports::default())?;
        let parts = parts.remove(0);
        let handler = Tower { service, mapped: parts.common.mapped };
        let resources = parts.resources.clone();
        let start = move |exchange: Exchange| exchange.start(&handler, &resources);
        tokio::spawn(Worker::new(parts, socket, None, start).run());
        Ok(server)
    }

    /// Makes the server's handle, and all that each worker needs but its socket.
    fn assemble(
        self,
        addr: SocketAddr,
        steering: Steering,
        ports: Ports,
    ) -> io::Result<(Server, Vec<Parts>)> {
        let name = self.edge_id.map_or_else(|| format!("{} {addr}", host_name()), |id| id.to_string());
        let keys_of = |secret| Keys::new(secret, &name, self.edge_id, self.load_balancer_config);
        let keys = keys_of(self.tls.secret());
        let old_keys = self.tls.old_secret().map(keys_of);

        let budget = self.memory_budget.unwrap_or_else(super::machine::default_budget);
        let ticket_bytes = MAX_TICKET_BYTES.min(budget / TICKET_SHARE);
        // A server's QPACK settings never change.
        let early_settings = larkwire_h3::EarlySettings::of(&self.protocol).encode();
        let tickets = Arc::new(TicketStore::new(ticket_bytes, &early_settings));

        let settings = Settings::new(&self.tls, self.protocol);
        let common = Arc::new(Common {
            addr,
            settings: Mutex::new(settings.clone()),
            mapped: self.mapped,
            ticket_bytes,
            ailments: self.ailments,
            census: Arc::new(Mutex::new(crate::Census::new())),
            balancers: self.balancers,
            tenure: watch::Sender::new(if ports.feeds.is_empty() {
                Tenure::Serving
            } else {
                Tenure::Waiting
            }),
            ports: Mutex::new(ports),
            is_simulated: self.network.is_some(),
            draining: CancellationToken::new(),
            closing: CancellationToken::new(),
            stopping: CancellationToken::new(),
            serving: TaskTracker::new(),
        });
        let budget = (budget - ticket_bytes) / self.workers;
        let (siblings, strays): (Vec<_>, Vec<_>) =
            (0..self.workers.get()).map(|_| mpsc::channel(STRAY_PACKETS)).unzip();
        let siblings: Arc<[_]> = siblings.into();
        let part = |(index, strays)| {
            let epoch = Some((larkwire_runtime::driver::now(), std::time::SystemTime::now()));
            let options = EndpointOptions {
                reset_key: Some(keys.reset),
                token_key: Some(keys.token),
                old_keys: old_keys.as_ref().map(|old| OldKeys {
                    reset_key: old.reset,
                    token_key: old.token,
                    cid_generator: old.ids(steering, index),
                }),
                epoch,
                cid_generator: Some(keys.ids(steering, index)),
                tickets: Some(tickets.clone()),
                ..EndpointOptions::default()
            };
            Ok(Parts {
                index,
                endpoint: Endpoint::new(options, Some(settings.quic_tls.clone()))
                    .map_err(io::Error::other)?,
                common: common.clone(),
                resources: Arc::new(Resources::new(
                    MemoryBudget::new(budget, self.connection_memory),
                    common.census.clone(),
                )),
                steering,
                siblings: siblings.clone(),
                strays,
                serving: common.serving.token(),
            })
        };
        let parts: Vec<Parts> = strays.into_iter().enumerate().map(part).collect::<io::Result<_>>()?;
        let workers = parts.iter().map(|parts| parts.resources.clone()).collect();
        Ok((Server { common, workers, threads: Vec::new() }, parts))
    }
}

impl Listener {
    /// The address that it holds.
    pub fn local_addr(&self) -> SocketAddr {
        self.addr
    }

    /// Starts the workers, each with a clone of `service`.
    pub fn serve<S, B>(self, service: S) -> io::Result<Server>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + Send + 'static,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
    {
        let service = Mutex::new(service);
        self.serve_each(move |_| service.lock().clone())
    }

    /// Starts the workers, each with the service that `make` returns for its number.
    ///
    /// `make` runs on the worker's thread, inside its runtime, so the service need not be `Send` and may use
    /// `tokio::task::spawn_local`. It is cloned for every request.
    pub fn serve_each<S, B>(self, make: impl Fn(usize) -> S + Send + Sync + 'static) -> io::Result<Server>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
    {
        let mapped = self.builder.mapped;
        self.serve_handlers(move |worker| {
            let service = make(worker);
            (Tower { service: service.clone(), mapped }, service)
        })
    }

    /// The same, but `make` returns a handler for the worker's HTTP/3 requests beside the service for those over TCP.
    pub fn serve_handlers<H, S, B>(
        self,
        make: impl Fn(usize) -> (H, S) + Send + Sync + 'static,
    ) -> io::Result<Server>
    where
        H: Handler + 'static,
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
    {
        let old = OldServer::new(&self.ports, self.steering);
        let network = self.builder.network.clone();
        let (mut server, parts) = self.builder.assemble(self.addr, self.steering, self.ports)?;
        if let Some((network, addr)) = network {
            for parts in parts {
                let batch_bytes = parts.resources.budget.batch_bytes();
                let inlet = Inlet::new(&parts.common.ports.lock(), &old, parts.index, batch_bytes)?;
                let inlet = inlet.on_socket(network.open(addr)?);
                let (handler, service) = make(parts.index);
                accept_tcp(&parts, &service)?;
                let resources = parts.resources.clone();
                let start = move |exchange: Exchange| exchange.start(&handler, &resources);
                tokio::task::spawn_local(Worker::new(parts, Box::new(inlet), None, start).run());
            }
            return Ok(server);
        }
        let make = Arc::new(make);
        for parts in parts {
            let old = old.clone();
            let (make, (report, started)) = (make.clone(), std::sync::mpsc::channel());
            let thread = thread::Builder::new().name(format!("larkwire-{}", parts.index));
            server.threads.push(thread.spawn(move || {
                if let Err(error) = work(parts, &old, &*make, || drop(report.send(Ok(())))) {
                    let _ = report.send(Err(error));
                }
            })?);
            started.recv().map_err(|_| io::Error::other("a worker panicked as it started"))??;
        }
        Ok(server)
    }
}

/// A worker's thread.
fn work<H, S, B>(
    parts: Parts,
    old: &Arc<OldServer>,
    make: &dyn Fn(usize) -> (H, S),
    started: impl FnOnce(),
) -> io::Result<()>
where
    H: Handler + 'static,
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    let batching = Batching::new(larkwire_runtime::driver::now());
    let runtime = runtime(&batching)?;
    let result = runtime.block_on(async {
        let (handler, service) = make(parts.index);
        let batch_bytes = parts.resources.budget.batch_bytes();
        let inlet = Inlet::new(&parts.common.ports.lock(), old, parts.index, batch_bytes)?;
        accept_tcp(&parts, &service)?;
        let resources = parts.resources.clone();
        let start = move |exchange: Exchange| exchange.start(&handler, &resources);
        let worker = Worker::new(parts, Box::new(inlet), Some(batching), start);
        started();
        // As a task the worker takes its turn with the service's tasks. The future in `block_on` would not.
        if let Err(failure) = tokio::task::spawn_local(worker.run()).await {
            // The kernel would go on steering a share of all clients to a socket that no one reads.
            tracing::error!(%failure, "a worker has died, so the process must too");
            std::process::abort();
        }
        Ok(())
    });
    runtime.shutdown_background();
    result
}

fn runtime(batching: &Batching) -> io::Result<LocalRuntime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(batching.rest())
        // Tasks that another thread has woken, as a store does, go first. Each may wake the worker, so they would otherwise
        // get one turn for each of its rounds, however long those are.
        .global_queue_interval(1)
        .build_local(LocalOptions::default())
}

/// Every listener has a worker and every worker a listener, whichever there are more of.
fn accept_tcp<S, B>(parts: &Parts, service: &S) -> io::Result<()>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    let ports = parts.common.ports.lock();
    let workers = parts.steering.workers();
    let turns = ports.tcp.iter().cycle().take(workers.max(ports.tcp.len()));
    for listener in turns.skip(parts.index).step_by(workers) {
        let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
        let front = tcp::Front::new(parts.common.clone(), parts.resources.clone(), service.clone());
        tokio::task::spawn_local(front.accept(listener));
    }
    Ok(())
}

fn host_name() -> String {
    cfg_select! {
        unix => nix::unistd::gethostname().unwrap_or_default().to_string_lossy().into_owned(),
        _ => std::env::var("COMPUTERNAME").unwrap_or_default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_tasks_that_another_thread_has_woken_run_before_the_workers_next_round() {
        let runtime = runtime(&Batching::new(std::time::Instant::now())).unwrap();
        let worker = runtime.spawn_local(async {
            let (answer, mut answers) = mpsc::unbounded_channel();
            let (commit, committed) = watch::channel(());
            for _ in 0..1000 {
                let (answer, mut committed) = (answer.clone(), committed.clone());
                tokio::task::spawn_local(async move { answer.send(committed.changed().await) });
            }
            // They begin to wait.
            tokio::task::spawn_local(async {}).await.unwrap();
            thread::spawn(move || commit.send(())).join().unwrap().unwrap();
            answers.recv_many(&mut Vec::new(), usize::MAX).await
        });
        assert_eq!(runtime.block_on(worker).unwrap(), 1000);
    }
}
