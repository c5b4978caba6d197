//! What a client keeps across a restart of its app. Apps store it, so every later release must read it.

use std::net::SocketAddr;

use larkwire_h3::quic::TokenCache;
use serde::{Deserialize, Serialize};

use crate::directory::{CityId, Edition, RegionId, ZoneId};

/// What a client has learned about its edges: their addresses and cities, which one worked, whether UDP did, and the
/// tokens with which they vouch for the client's address.
///
/// It saves the next start a lookup, a dial to a far or dead edge, the wait before TCP, and the round trip in which a
/// busy edge would check its address. A token gives no access. It is good once, so save again after each run.
///
/// It holds no TLS ticket. Those are credentials, and have a folder of their own: see `Builder::ticket_folder`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SavedState(Versioned);

/// Apps choose the format, and some formats know a variant only by its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Versioned {
    V1(Vec<SavedEdges>),
    V2 { routes: Vec<SavedEdges>, tokens: Vec<(String, Vec<u8>)> },
    V3 { routes: Vec<SavedEdges>, tokens: Vec<(String, Vec<u8>)>, chart: SavedChart },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedEdges {
    pub(super) addresses: Vec<(String, SocketAddr)>,
    pub(super) udp_blocked: bool,
}

/// What the edges' directory has taught.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedChart {
    pub(super) host: String,
    pub(super) edition: Edition,
    pub(super) cities: Vec<SavedCity>,
    pub(super) last: SocketAddr,
    pub(super) is_placed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedCity {
    pub(super) id: CityId,
    pub(super) region: RegionId,
    pub(super) size: u16,
    pub(super) distance: Option<u16>,
    pub(super) members: Vec<SavedMember>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedMember {
    pub(super) address: SocketAddr,
    pub(super) zone: Option<ZoneId>,
    pub(super) has_answered: bool,
}

impl Default for Versioned {
    fn default() -> Self {
        Self::V2 { routes: Vec::new(), tokens: Vec::new() }
    }
}

impl SavedState {
    pub(super) fn new(routes: Vec<SavedEdges>, chart: Option<SavedChart>, tokens: &TokenCache) -> Self {
        let tokens = tokens.unused().into_iter().map(|(name, token)| (name, token.into())).collect();
        Self(match chart {
            Some(chart) => Versioned::V3 { routes, tokens, chart },
            None => Versioned::V2 { routes, tokens },
        })
    }

    pub(super) fn routes(&self) -> &[SavedEdges] {
        let (Versioned::V1(routes) | Versioned::V2 { routes, .. } | Versioned::V3 { routes, .. }) = &self.0;
        routes
    }

    pub(super) fn chart(&self) -> Option<&SavedChart> {
        if let Versioned::V3 { chart, .. } = &self.0 { Some(chart) } else { None }
    }

    pub(super) fn restore_tokens(&self, cache: &TokenCache) {
        if let Versioned::V2 { tokens, .. } | Versioned::V3 { tokens, .. } = &self.0 {
            for (name, token) in tokens.iter().rev() {
                cache.insert(name, token.clone().into());
            }
        }
    }
}
