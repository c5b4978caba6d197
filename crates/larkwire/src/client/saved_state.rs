//! What a client keeps across a restart of its app. Apps store it, so every later release must read it.

use std::net::SocketAddr;

use larkwire_h3::quic::TokenCache;
use serde::{Deserialize, Serialize};

/// What a client has learned about its edges: their addresses, which one worked, whether UDP did, and the tokens with
/// which they vouch for the client's address.
///
/// It saves the next start a DNS lookup, a dial to a dead edge, the wait before TCP, and the round trip in which a
/// busy edge would check its address. A token gives no access. It is good once, so save again after each run.
///
/// It holds no TLS ticket: rustls 0.23 gives no way to write a ticket out or read one in, so the first handshake
/// of a process is always a full one, with no early data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SavedState(Versioned);

/// Apps choose the format, and some formats know a variant only by its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Versioned {
    V1(Vec<SavedEdges>),
    V2 { routes: Vec<SavedEdges>, tokens: Vec<(String, Vec<u8>)> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedEdges {
    pub(super) addresses: Vec<(String, SocketAddr)>,
    pub(super) udp_blocked: bool,
}

impl Default for Versioned {
    fn default() -> Self {
        Self::V2 { routes: Vec::new(), tokens: Vec::new() }
    }
}

impl SavedState {
    pub(super) fn new(routes: Vec<SavedEdges>, tokens: &TokenCache) -> Self {
        let tokens = tokens.unused().into_iter().map(|(name, token)| (name, token.into())).collect();
        Self(Versioned::V2 { routes, tokens })
    }

    pub(super) fn routes(&self) -> &[SavedEdges] {
        let (Versioned::V1(routes) | Versioned::V2 { routes, .. }) = &self.0;
        routes
    }

    pub(super) fn restore_tokens(&self, cache: &TokenCache) {
        if let Versioned::V2 { tokens, .. } = &self.0 {
            for (name, token) in tokens.iter().rev() {
                cache.insert(name, token.clone().into());
            }
        }
    }
}
