//! Finds a packet's connection (RFC 9000 section 5.2).

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::cid::{ConnectionId, LocalId, ResetToken};

/// How long a retired ID is spared a stateless reset: longer than a cellular uplink's queue.
///
/// When a client changes address, it retires its ID on the new path while packets that bear it are still queued on
/// the old one. A reset for those can end the live connection, since some clients go on honouring a retired token.
const RETIRED_GRACE: Duration = Duration::from_secs(2);
/// How many of a connection's retired IDs are remembered for that.
const RETIRED_IDS: usize = 4;

/// Names a connection within its endpoint. Handles are small, and are used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionHandle(pub usize);

#[derive(Default)]
pub(super) struct Routes {
    /// Only we choose these keys, so a fast hash is safe.
    by_id: FxHashMap<u64, Route>,
    /// The IDs that clients chose for their first packets, and the peers' reset tokens, are under keyed hashes.
    pub(super) by_first_id: HashMap<ConnectionId, ConnectionHandle>,
    by_reset_token: HashMap<u64, ConnectionHandle>,
    /// A token is known only by this digest, so that no lookup's time says how much of it was right.
    pub(super) digest: RandomState,
    pub(super) entries: Slab<Entry>,
}

#[derive(Clone, Copy)]
pub(super) enum Route {
    Live(ConnectionHandle),
    /// Until then its packets are ignored.
    Retired(Instant),
}

/// All that leads to one connection.
#[derive(Default)]
pub(super) struct Entry {
    ids: Vec<LocalId>,
    retired: Vec<LocalId>,
    first_id: Option<ConnectionId>,
    reset_digest: Option<u64>,
    /// A client's, under which its tokens are kept.
    pub(super) server_name: Option<String>,
    /// What each of a server's tokens carries, once the first has been made.
    pub(super) cargo: Option<Bytes>,
}

impl Routes {
    #[inline]
    pub(super) fn find(&self, id: &[u8]) -> Option<Route> {
        self.by_id.get(&u64::from_le_bytes(id.try_into().ok()?)).copied()
    }

    pub(super) fn find_first(&self, id: &ConnectionId) -> Option<ConnectionHandle> {
        self.by_first_id.get(id).copied()
    }

    /// The connection that a datagram may be a stateless reset for. That connection makes sure.
    pub(super) fn find_reset(&self, from: SocketAddr, datagram: &[u8]) -> Option<ConnectionHandle> {
        self.by_reset_token.get(&self.digest_of(from, ResetToken(*datagram.last_chunk()?))).copied()
    }

    /// A token holds only for its peer's address (RFC 9000 section 10.3.1). The peer chooses it, and could otherwise
    /// claim every datagram that ends in zeros.
    fn digest_of(&self, peer: SocketAddr, token: ResetToken) -> u64 {
        self.digest.hash_one((peer.ip(), peer.port(), token.0))
    }

    pub(super) fn insert(&mut self, id: LocalId, first_id: Option<ConnectionId>) -> ConnectionHandle {
        let handle = ConnectionHandle(self.entries.insert(Entry { first_id, ..Entry::default() }));
        self.by_first_id.extend(first_id.map(|first_id| (first_id, handle)));
        self.add_id(handle, id);
        handle
    }

    pub(super) fn add_id(&mut self, handle: ConnectionHandle, id: LocalId) {
        self.by_id.insert(u64::from_le_bytes(id), Route::Live(handle));
        self.entries[handle.0].ids.push(id);
    }

    pub(super) fn retire_id(&mut self, now: Instant, handle: ConnectionHandle, id: &[u8]) {
        let entry = &mut self.entries[handle.0];
        for id in entry.ids.extract_if(.., |live| live == id) {
            self.by_id.insert(u64::from_le_bytes(id), Route::Retired(now + RETIRED_GRACE));
            entry.retired.push(id);
        }
        for id in entry.retired.drain(..entry.retired.len().saturating_sub(RETIRED_IDS)) {
            self.by_id.remove(&u64::from_le_bytes(id));
        }
    }

    pub(super) fn set_reset_token(
        &mut self,
        handle: ConnectionHandle,
        token: Option<(SocketAddr, ResetToken)>,
    ) {
        let digest = token.map(|(peer, token)| self.digest_of(peer, token));
        let old = std::mem::replace(&mut self.entries[handle.0].reset_digest, digest);
        if let Some(old) = old.filter(|old| self.by_reset_token.get(old) == Some(&handle)) {
            self.by_reset_token.remove(&old);
        }
        self.by_reset_token.extend(digest.map(|digest| (digest, handle)));
    }

    pub(super) fn remove(&mut self, handle: ConnectionHandle) {
        if !self.entries.contains(handle.0) {
            return;
        }
        self.set_reset_token(handle, None);
        let Entry { ids, retired, first_id, .. } = self.entries.remove(handle.0);
        for id in ids.into_iter().chain(retired) {
            self.by_id.remove(&u64::from_le_bytes(id));
        }
        first_id.inspect(|id| _ = self.by_first_id.remove(id));
    }
}
