//! What every part of one client shares.

use std::sync::Arc;

use larkwire_h3::qpack::Minter;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::time::Instant;

use super::connectivity::Connectivity;
use super::latest::Names;
use super::metrics::Stats;
use super::mode::Mode;
use super::prepared::PreparedRequests;
use super::proxy::Proxy;
use super::record::Readers;
use crate::{ConnectOptions, Timeouts};

pub(super) struct Context {
    pub(super) quic: ConnectOptions,
    pub(super) tcp: Option<Arc<rustls::ClientConfig>>,
    /// The app has named edges, and every request goes to one of them.
    pub(super) has_edges: bool,
    /// See [`Builder::may_name_plain_servers`](super::Builder::may_name_plain_servers).
    pub(super) may_name_plain_servers: bool,
    /// The hosts that they speak for, besides those in their certificates.
    pub(super) edge_hosts: Vec<ServerName<'static>>,
    /// When a full handshake was last forced, to see whether a certificate has gained a host, and how often before.
    pub(super) certificates_renewed: Mutex<Option<(Instant, u32)>>,
    pub(super) server_name: Option<String>,
    pub(super) proxy: Option<Proxy>,
    pub(super) timeouts: Option<Timeouts>,
    pub(super) minter: Minter,
    pub(super) connectivity: Connectivity,
    pub(super) prepared: PreparedRequests,
    pub(super) names: Names,
    pub(super) mode: Mutex<Mode>,
    pub(super) readers: Readers,
    pub(super) stats: Mutex<Stats>,
}
