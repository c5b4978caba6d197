//! Serves any tower service over HTTP/3, and over HTTP/2 and HTTP/1.1 where UDP is blocked.
//!
//! ```no_run
//! # async fn run() -> Result<(), larkwire::BoxError> {
//! use larkwire::{Server, tls::ServerTls};
//!
//! let app = axum::Router::new().route("/", axum::routing::get(async || "hello"));
//! let tls = ServerTls::from_pem_files("cert.pem", "key.pem")?;
//! let server = Server::builder(tls).bind("[::]:443".parse()?)?.serve(app)?;
//! tokio::signal::ctrl_c().await?;
//! server.drain(std::time::Duration::from_secs(30)).await;
//! # Ok(()) }
//! ```
//!
//! Each worker is a thread with its own runtime, socket, share of the memory budget and copy of the service.
//! A connection stays on one worker for life, so workers share nothing on the way from packet to response.
//!
//! A request's future and its response body are polled by the worker itself, and dropped as soon as the client
//! cancels or goes. Work that must finish regardless, or that runs for long without waiting, belongs in a task of its own.

mod admission;
mod admitted;
mod ailments;
mod allowance;
mod batching;
mod builder;
mod cid;
mod connection;
mod controller;
mod dispatcher;
mod early_data;
mod exchange;
mod extensions;
mod handler;
mod handover;
mod handshake_queue;
mod heads;
mod idlers;
mod interim;
mod keys;
mod load;
mod machine;
mod memory;
mod proxy_protocol;
mod request_head;
mod responder;
mod response_head;
mod roster;
mod seldom;
mod service;
mod sockets;
mod software;
mod stats;
mod steering;
#[cfg(unix)]
mod succession;
mod target;
mod tasks;
mod tcp;
mod upgrade;
mod upload_limit;
mod worker;

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fmt, thread};

use larkwire_h3::Config;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::admission::Resources;
pub use self::ailments::{Ailment, Ailments};
pub use self::allowance::{Allowance, ConnectionKey};
pub use self::builder::{Builder, Listener};
pub use self::early_data::EarlyData;
pub use self::extensions::{Peer, Protocol, Rejected};
pub use self::handler::Handler;
use self::handover::tenure::Tenure;
pub use self::handover::{Feeds, Ports};
use self::heads::Mapped;
pub use self::interim::Interim;
pub use self::machine::machine_memory;
pub use self::memory::Hold;
pub use self::proxy_protocol::read_client as read_proxy_header;
pub use self::request_head::RequestHead;
pub use self::responder::{Content, Responder};
pub use self::response_head::ResponseHead;
pub use self::software::{Census, Software};
pub use self::stats::Stats;
pub use self::target::RawTarget;
pub use self::upgrade::Upgrade;
pub use self::upload_limit::UploadLimit;
pub use larkwire_h3::quic::Receipt;
pub use larkwire_runtime::http2::credit as http2_credit;
pub use larkwire_runtime::http2::receive::{
    Reader as Http2Body, start as receive_http2_body, start_growing as receive_growing_http2_body,
};
pub use larkwire_runtime::http2::sections::{Observer as Http2Observer, observe_http2};
pub use larkwire_runtime::http2::{check_http2_sections, has_declined, mark_never_indexed, send_http2_body};
use larkwire_runtime::naming::DIRECT_H2;
use larkwire_runtime::tls::{self, ServerTls};

/// A running server. Dropping it closes every connection at once; [`drain`](Self::drain) first to be gentle.
#[must_use = "dropping a server stops it"]
pub struct Server {
    common: Arc<Common>,
    workers: Vec<Arc<Resources>>,
    threads: Vec<JoinHandle<()>>,
}

/// What all workers of a server see. None of it is touched for a packet or a request.
struct Common {
    addr: SocketAddr,
    settings: Mutex<Settings>,
    mapped: Mapped,
    /// The part of the memory budget that is for tickets, and that no worker has.
    ticket_bytes: usize,
    ailments: Ailments,
    census: Arc<Mutex<Census>>,
    balancers: proxy_protocol::Balancers,
    /// The workers have copies of its sockets.
    ports: Mutex<Ports>,
    /// It is [on a simulated network](Builder::on_network), so it holds no port.
    is_simulated: bool,
    tenure: watch::Sender<Tenure>,
    draining: CancellationToken,
    /// Cancelled when a drain runs out of time.
    closing: CancellationToken,
    stopping: CancellationToken,
    /// Holds a token for each worker that has HTTP/3 connections to drain, and for each that has TCP ones.
    serving: TaskTracker,
}

/// What a new connection is given.
#[derive(Clone)]
struct Settings {
    quic_tls: Arc<rustls::ServerConfig>,
    tcp_tls: Arc<rustls::ServerConfig>,
    protocol: Arc<Config>,
}

impl Server {
    /// Starts to configure a server.
    pub fn builder(tls: ServerTls) -> Builder {
        Builder::new(tls)
    }

    /// The address that it serves, over UDP and TCP alike.
    pub fn local_addr(&self) -> SocketAddr {
        self.common.addr
    }

    /// Gives new connections another certificate. Open ones are not disturbed.
    ///
    /// Resets and connection IDs keep the keys that the server started with.
    pub fn set_tls(&self, tls: ServerTls) {
        let mut settings = self.common.settings.lock();
        *settings = Settings::new(&tls, Config::clone(&settings.protocol));
    }

    /// Changes the further SETTINGS that new connections are sent.
    pub fn set_extra_settings(&self, extra_settings: Vec<(u64, u64)>) {
        let mut settings = self.common.settings.lock();
        settings.protocol = Arc::new(Config { extra_settings, ..Config::clone(&settings.protocol) });
    }

    /// Whether each of the [unreadable requests](Stats::unreadable_requests) is logged, with the target `access`.
    #[doc(hidden)]
    pub fn log_unreadable_requests(&self, is_on: bool) {
        self.workers.iter().for_each(|resources| resources.tally.log_unreadable(is_on));
    }

    /// Totals over all workers. It visits every connection, on the caller's thread.
    pub fn stats(&self) -> Stats {
        let mut stats = Stats { memory_budget: self.common.ticket_bytes as u64, ..Stats::default() };
        stats.clients = self.common.census.lock().clone();
        for resources in &self.workers {
            resources.add_to(&mut stats);
        }
        stats
    }

    /// Refuses new connections, sends GOAWAY on the open ones, and waits for their requests to finish.
    ///
    /// Connections that outlast `grace` are closed. The workers' runtimes, and any tasks that the service has
    /// spawned on them, run on until the server is dropped.
    pub async fn drain(&self, grace: Duration) {
        self.common.draining.cancel();
        self.common.ports.lock().tcp.clear();
        self.common.serving.close();
        if tokio::time::timeout(grace, self.common.serving.wait()).await.is_err() {
            // A TCP connection may see the token before its worker does.
            self.workers.iter().for_each(|resources| resources.roster.close_all());
            self.common.closing.cancel();
            self.common.serving.wait().await;
        }
    }
}

impl Drop for Server {
    /// Waits for the workers, so that the port is free afterwards.
    fn drop(&mut self) {
        self.common.stopping.cancel();
        for worker in self.threads.drain(..).filter(|worker| worker.thread().id() != thread::current().id()) {
            // A worker's panic has already been printed.
            let _ = worker.join();
        }
        *self.common.ports.lock() = Ports::default();
    }
}

impl fmt::Debug for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Server").field("addr", &self.common.addr).finish_non_exhaustive()
    }
}

impl Settings {
    fn new(tls: &ServerTls, protocol: Config) -> Self {
        Self {
            quic_tls: tls.config(&[tls::H3]),
            tcp_tls: tls.config(&[DIRECT_H2, b"h2", b"http/1.1", b"http/1.0"]),
            protocol: Arc::new(protocol),
        }
    }
}
