//! How a service has what it holds for a request counted against that request's connection.

use std::hash::{Hash, Hasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkwire_h3::{OnSilence, Profile, StreamId};
use larkwire_runtime::driver::Session;

use super::memory::{Account, Hold};

/// The frame headers around a piece of a body.
const FRAMING_BYTES: usize = 16;
/// Over TCP the room is not known, and a piece of this size is charged for in advance.
const TCP_SENDABLE_BYTES: usize = 8 * 1024;

/// A request extension by which a service keeps within [`memory_budget`](super::Builder::memory_budget) and
/// [`connection_memory`](super::Builder::connection_memory).
#[derive(Clone)]
pub struct Allowance {
    account: Arc<Account>,
    profile: Profile,
    /// Only over HTTP/3.
    stream: Option<(Weak<Session>, StreamId)>,
}

/// Is equal for the requests of one connection, whatever becomes of its address.
#[derive(Clone, Debug)]
pub struct ConnectionKey(Weak<Account>);

impl PartialEq for ConnectionKey {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl Eq for ConnectionKey {}

impl Hash for ConnectionKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.as_ptr().hash(hasher);
    }
}

impl Allowance {
    /// For the request that was admitted with `hold`.
    pub(super) fn new(hold: &Hold, profile: Profile, stream: Option<(Weak<Session>, StreamId)>) -> Self {
        Self { account: hold.account().clone(), profile, stream }
    }

    /// What the server took the request for when it admitted it.
    pub fn profile(&self) -> Profile {
        self.profile
    }

    /// The connection that it is charged to.
    pub fn connection(&self) -> ConnectionKey {
        ConnectionKey(Arc::downgrade(&self.account))
    }

    /// Whether the server has closed the connection under its requests, at the end of a drain or for its memory.
    pub fn is_cut_off(&self) -> bool {
        self.account.is_cut_off.load(Relaxed)
    }

    /// From 0 to 1, how far into its spread of up to 10 s a [retiring](crate::Server::retire) server sends this
    /// connection away. A service that ends its streams in the same order gets none of them back.
    pub fn turn_to_move(&self) -> f32 {
        self.account.turn_to_move
    }

    /// Pings the client once it has been quiet for half of `limit`, and fails the request once it has been for all of it.
    ///
    /// Over TCP the kernel does that, in whole seconds, and to the whole connection from the response's head on.
    pub fn limit_silence(&self, limit: Duration) {
        match &self.stream {
            Some((session, id)) => {
                if let Some(session) = session.upgrade() {
                    session.update(|state, _| state.h3.set_max_silence(*id, limit, OnSilence::Fail));
                }
            }
            None => _ = self.account.max_silence.fetch_min(limit.as_secs_f64().ceil() as u32, Relaxed),
        }
    }

    /// How many more bytes of the response the connection would take now. A service that reads no more than
    /// that from its source, or 512 when it is less, leaves the rest of a stalled response there.
    pub fn sendable(&self) -> usize {
        let Some((session, id)) = &self.stream else { return TCP_SENDABLE_BYTES };
        let Some(session) = session.upgrade() else { return 0 };
        let h3 = &mut session.lock().h3;
        self.account.settle(h3);
        // A stream's head or its next write may rank it lower, so its credit may include room that is not for it.
        h3.quic_mut().credit(*id).min(self.account.room_to_queue(h3)).saturating_sub(FRAMING_BYTES)
    }

    /// Sets `bytes` aside. `None` means that the connection's requests already hold their share.
    pub async fn reserve(&self, bytes: usize) -> Option<Hold> {
        self.account.reserve(bytes, self.profile.is_interactive())
    }

    /// Sets `bytes` aside for something that can do without them, if that takes nothing that others may need.
    pub fn spare(&self, bytes: usize) -> Option<Hold> {
        self.account.spare(bytes)
    }

    /// Counts `bytes` that are held already, with or without room. They count as bulk, so they keep out no
    /// interactive request.
    pub fn count(&self, bytes: usize) -> Hold {
        self.account.count(bytes, false)
    }
}

impl std::fmt::Debug for Allowance {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Allowance").field("profile", &self.profile).finish_non_exhaustive()
    }
}
