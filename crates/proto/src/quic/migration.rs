//! Starts path validation again after it has failed.
//!
//! When a client's address changes, noq challenges the new path for three probe timeouts (RFC 9000 section
//! 8.2.4). If the radio loses those two or three tries, noq stays on the path, neither sending nor asking
//! again, and the connection hangs. Only another migration restarts it. So the endpoint presents one of the
//! client's packets as coming from port 0, to which nothing is ever sent, and the next one migrates back.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use noq_proto::FourTuple;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

const MAX_STRANDED: usize = 4096;

/// The addresses of an endpoint's clients that wait for a new challenge.
#[derive(Debug, Clone, Default)]
pub(super) struct Stranded(Arc<Mutex<FxHashSet<SocketAddr>>>);

impl Stranded {
    /// The path to report for a 1-RTT packet that came by `path`.
    pub(super) fn detour(&self, path: FourTuple) -> FourTuple {
        match self.0.lock().remove(&path.remote()) {
            true => FourTuple::new(SocketAddr::new(path.remote().ip(), 0), path.local_ip()),
            false => path,
        }
    }
}

pub(super) fn is_detour(address: SocketAddr) -> bool {
    address.port() == 0
}

/// Follows one peer's address.
#[derive(Debug)]
pub(super) struct Migration {
    stranded: Stranded,
    pub(super) remote: SocketAddr,
    on_detour: bool,
    validating_since: Option<Instant>,
}

impl Migration {
    pub(super) fn new(stranded: Stranded, remote: SocketAddr) -> Self {
        Self { stranded, remote, on_detour: false, validating_since: None }
    }

    /// A packet has been read, and noq now sends to `remote`. `acking` is set when noq sends an ACK frame,
    /// which it does only on a path that it has validated. `rtt` is the longest that the path may take.
    pub(super) fn on_packet(&mut self, now: Instant, remote: SocketAddr, acking: &mut bool, rtt: Duration) {
        let was_on_detour = std::mem::replace(&mut self.on_detour, is_detour(remote));
        if self.on_detour {
            return;
        }
        if std::mem::replace(&mut self.remote, remote) != remote || was_on_detour {
            (self.validating_since, *acking) = (Some(now), false);
        }
        self.validating_since.take_if(|_| *acking);
        if self.validating_since.is_some_and(|since| now - since > (3 * rtt).max(Duration::from_secs(1))) {
            let mut stranded = self.stranded.0.lock();
            // Clients that have left never collect their entries. Those that have not will add theirs again.
            if stranded.len() >= MAX_STRANDED {
                stranded.clear();
            }
            stranded.insert(remote);
        }
    }
}
