//! What every part of one client shares.

use std::sync::Arc;

use larkwire_h3::qpack::Minter;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;

use super::connectivity::Connectivity;
use super::latest::Names;
use super::metrics::Stats;
use super::prepared::PreparedRequests;
use super::proxy::Proxy;
use crate::{ConnectOptions, Timeouts};

pub(super) struct Context {
    pub(super) quic: ConnectOptions,
    pub(super) tcp: Option<Arc<rustls::ClientConfig>>,
    /// The app has named edges, and every request goes to one of them.
    pub(super) has_edges: bool,
    /// The hosts that they speak for, besides those in their certificates.
    pub(super) edge_hosts: Vec<ServerName<'static>>,
    pub(super) server_name: Option<String>,
    pub(super) proxy: Option<Proxy>,
    pub(super) timeouts: Option<Timeouts>,
    pub(super) minter: Minter,
    pub(super) connectivity: Connectivity,
    pub(super) prepared: PreparedRequests,
    pub(super) names: Names,
    pub(super) stats: Mutex<Stats>,
}
