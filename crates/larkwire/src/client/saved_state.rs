//! What a client keeps across a restart of its app. Apps store it, so every later release must read it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// What a client has learned about its edges: their addresses, which one worked, and whether UDP did.
///
/// It saves the next start a DNS lookup, a dial to a dead edge and the wait before TCP. It holds no secret
/// and no TLS ticket: rustls 0.23 gives no way to write a ticket out or read one in, so the first handshake
/// of a process is always a full one. That takes the same single round trip, but carries the certificates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SavedState(Versioned);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Versioned {
    V1(Vec<SavedEdges>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedEdges {
    pub(super) addresses: Vec<(String, SocketAddr)>,
    pub(super) udp_blocked: bool,
}

impl Default for Versioned {
    fn default() -> Self {
        Self::V1(Vec::new())
    }
}

impl SavedState {
    pub(super) fn new(routes: Vec<SavedEdges>) -> Self {
        Self(Versioned::V1(routes))
    }

    pub(super) fn routes(&self) -> &[SavedEdges] {
        let Versioned::V1(routes) = &self.0;
        routes
    }
}
