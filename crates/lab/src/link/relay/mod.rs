//! A UDP relay that puts a link of its own between each client and a server.

mod nat;
mod phones;
mod port;
mod shared;
#[cfg(test)]
mod tests;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use tokio_util::sync::{CancellationToken, DropGuard};

use self::phones::Phones;
pub use self::shared::RelayStats;
use self::shared::Shared;
use self::worker::Worker;
use super::LinkSpec;

/// A running relay. Dropping it stops it.
///
/// Each client address has its own link, but those of one of a fleet's phones share one. If the link has a second
/// network, that carries what clients send from [`SECOND_SOURCE`](super::SECOND_SOURCE).
///
/// The server sees each client at an address of its own. If the server is on Linux's IPv4 loopback, those are
/// 127.x.y.z addresses on a few sockets, up to 8 million clients fit, and a fleet's phone keeps its IP address from one
/// connection to the next. Otherwise each client takes an open file.
/// A client is forgotten after ten silent minutes, as a carrier's NAT would forget it.
#[derive(Debug)]
pub struct Relay {
    address: SocketAddr,
    workers: Vec<JoinHandle<RelayStats>>,
    stop: DropGuard,
}

impl Relay {
    /// Relays between `listen` and `server`, on `threads` threads.
    pub fn start(
        listen: SocketAddr,
        server: SocketAddr,
        spec: LinkSpec,
        threads: NonZeroUsize,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            server,
            spec: spec.into(),
            epoch: OnceLock::new(),
            clients_seen: 0.into(),
            phones: Phones::default(),
        });
        let stop = CancellationToken::new();
        // Binding alone first fails if another relay has the port. Shared sockets would quietly join it.
        let address = port::bind(listen, false)?.local_addr()?;
        if address == server {
            return Err(io::Error::other("the relay would send to itself"));
        }
        let mut relay = Self { address, workers: Vec::new(), stop: stop.clone().drop_guard() };
        for _ in 0..threads.get() {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let socket = port::bind(address, threads.get() > 1)?;
            let worker = {
                let _context = runtime.enter();
                Worker::new(socket, Arc::clone(&shared))?
            };
            let stop = stop.clone();
            relay.workers.push(std::thread::spawn(move || runtime.block_on(worker.run(stop))));
        }
        Ok(relay)
    }

    /// Where clients send to.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Stops relaying, and waits for the threads.
    pub fn stop(self) -> RelayStats {
        drop(self.stop);
        let mut total = RelayStats::default();
        for worker in self.workers {
            let stats = worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            total.clients += stats.clients;
            total.up += stats.up;
            total.down += stats.down;
            total.oversized += stats.oversized;
            total.late_p50_ms = total.late_p50_ms.max(stats.late_p50_ms);
            total.late_p99_ms = total.late_p99_ms.max(stats.late_p99_ms);
        }
        total
    }
}
