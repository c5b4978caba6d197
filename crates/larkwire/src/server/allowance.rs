//! Keeps all that one connection makes a server hold, in the transport and in the service, under one limit.
//!
//! What the transport has promised the peer is fixed. The rest is a pool that the send buffer shares with the
//! requests: whatever they hold, the buffer goes without.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkwire_proto::{Config, Connection, StreamId, quic};

use super::reserve::Ticket;
use crate::driver::Session;

/// The send buffer that bulk requests leave, and that interactive ones do.
const BULK_SEND_BUFFER: usize = 32 * 1024;
const LEAST_SEND_BUFFER: usize = quic::LEAST_SEND_BUFFER as usize;
/// What bulk requests leave once responses have had to wait for the link: two round trips of a slow one.
const PROVEN_SEND_BUFFER: usize = 144 * 1024;
/// What bulk requests may have of the memory of unopened streams.
const BULK_LOAN: usize = 16 * 1024;
/// What they may have while responses wait for the link. Any more would only shrink the buffer that those need.
const BULK_BEHIND_LINK: usize = 48 * 1024;
/// Neither bulk requests nor the send buffer take this, so a few interactive requests can always start at once.
pub(super) const RESERVE_BYTES: usize = 16 * 1024;
/// What a running request is charged in advance for response bytes that flow control may hold up.
pub(super) const PREPAID_BYTES: usize = 512;
/// The frame headers around a piece of a body.
const FRAMING_BYTES: usize = 16;
/// What a service may reserve beyond the pool. The smallest pool is just short of the largest payment.
const OVERDRAFT_BYTES: usize = 64 * 1024;
/// What responses may be promised in all beyond the room that they are sure of.
const UNSURE_BYTES: usize = 48 * 1024;
const DRAIN_POLL: Duration = Duration::from_millis(20);

/// A request extension by which a service keeps its connection within
/// [`connection_memory`](super::Builder::connection_memory). Only HTTP/3 requests on such a server have one.
#[derive(Clone)]
pub struct Allowance {
    pool: Arc<Pool>,
    session: Weak<Session>,
    id: StreamId,
}

/// Memory that counts against a connection until this is dropped.
#[derive(Debug)]
pub struct Hold {
    pool: Arc<Pool>,
    bytes: usize,
    /// The part of `bytes` that counts in [`Pool::reserved`].
    reserved: usize,
}

/// What one running request holds.
pub(super) struct Charge {
    hold: Hold,
    /// Its part of [`Pool::unanswered`].
    unanswered: usize,
    _ticket: Option<Ticket>,
}

/// One connection's memory, less what it has promised. Only its worker changes it.
#[derive(Debug)]
pub(super) struct Pool {
    /// Its size once the peer may open all of its streams.
    bytes: usize,
    /// The part of `bytes` that the send buffer could not use anyway.
    beside_buffer: usize,
    held: AtomicUsize,
    /// The part of `held` that came from [`Allowance::reserve`].
    reserved: AtomicUsize,
    /// The part of `held` for requests whose response has yet to begin.
    unanswered: AtomicUsize,
    /// How many requests run.
    running: AtomicUsize,
    /// What the send buffer is to leave free for requests that wait.
    wanted: AtomicUsize,
    /// Whether responses have ever waited for the link. Until then, requests may be long polls that need no buffer.
    link_was_full: AtomicBool,
}

impl Allowance {
    /// How many more bytes of the response the connection would take now. A service that reads no more than
    /// that from its source, or 512 when it is less, leaves the rest of a stalled response there.
    pub fn sendable(&self) -> usize {
        let Some(session) = self.session.upgrade() else { return 0 };
        let h3 = &mut session.lock().h3;
        self.pool.fit_send_buffer(h3);
        // A stream's head or its next write may rank it lower, so its credit may include room that is not for it.
        let unpaid = self.pool.unpaid(h3);
        h3.quic_mut().credit(self.id).min(UNSURE_BYTES).saturating_sub(FRAMING_BYTES + unpaid)
    }

    /// Sets `bytes` aside, and waits while the send buffer drains to make room for them. `None` means that the
    /// connection's requests already hold too much. They may pass its limit by 64 KiB, so that much is
    /// granted at once, whatever stalled responses hold.
    pub async fn reserve(&self, bytes: usize) -> Option<Hold> {
        let with_h3 = |look: fn(&Pool, &mut Connection) -> bool| {
            Some(look(&self.pool, &mut self.session.upgrade()?.lock().h3))
        };
        let mut hold = self.count(bytes);
        hold.reserved = bytes;
        if self.pool.reserved.fetch_add(bytes, Relaxed) + bytes <= OVERDRAFT_BYTES {
            return Some(hold);
        }
        if !with_h3(|pool, h3| pool.overdraft(h3, 0) <= OVERDRAFT_BYTES)? {
            return None;
        }
        while !with_h3(|pool, h3| {
            pool.fit_send_buffer(h3);
            pool.overdraft(h3, pool.sending(h3)) <= OVERDRAFT_BYTES
        })? {
            tokio::time::sleep(DRAIN_POLL).await;
        }
        Some(hold)
    }

    /// Counts `bytes` that are held already, with or without room. Further requests wait for it.
    pub fn count(&self, bytes: usize) -> Hold {
        self.pool.hold(bytes)
    }
}

impl std::fmt::Debug for Allowance {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Allowance").field("id", &self.id).finish_non_exhaustive()
    }
}

impl Hold {
    fn resize(&mut self, bytes: usize) {
        self.pool.held.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.resize(0);
        self.pool.reserved.fetch_sub(self.reserved, Relaxed);
    }
}

impl Charge {
    /// Notes that the response has begun, after which the request holds `bytes`.
    pub(super) fn respond(&mut self, bytes: usize) {
        self.hold.resize(bytes);
        self.hold.pool.unanswered.fetch_sub(std::mem::take(&mut self.unanswered), Relaxed);
    }

    pub(super) fn allowance(&self, session: Weak<Session>, id: StreamId) -> Allowance {
        Allowance { pool: self.hold.pool.clone(), session, id }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.hold.pool.running.fetch_sub(1, Relaxed);
        self.hold.pool.unanswered.fetch_sub(self.unanswered, Relaxed);
    }
}

impl Pool {
    /// A `limit` below what `config` lets the transport take counts as that much.
    pub(super) fn new(limit: usize, config: &Config) -> Arc<Self> {
        let beside_buffer = limit.saturating_sub(config.memory_bound());
        let bytes = beside_buffer + config.quic.send_buffer as usize;
        Arc::new(Self {
            bytes,
            beside_buffer,
            held: 0.into(),
            reserved: 0.into(),
            unanswered: 0.into(),
            running: 0.into(),
            wanted: 0.into(),
            link_was_full: false.into(),
        })
    }

    /// Charges a request that starts.
    pub(super) fn start(self: &Arc<Self>, bytes: usize, ticket: Option<Ticket>) -> Charge {
        self.running.fetch_add(1, Relaxed);
        self.unanswered.fetch_add(bytes, Relaxed);
        Charge { hold: self.hold(bytes), unanswered: bytes, _ticket: ticket }
    }

    fn hold(self: &Arc<Self>, bytes: usize) -> Hold {
        self.held.fetch_add(bytes, Relaxed);
        Hold { pool: self.clone(), bytes, reserved: 0 }
    }

    /// Whether `bytes` more may be held.
    pub(super) fn has_room(&self, h3: &Connection, bytes: usize, interactive: bool) -> bool {
        let (held, sending) = (self.held.load(Relaxed) + bytes, self.sending(h3));
        if interactive {
            return self.overdraft(h3, sending.max(LEAST_SEND_BUFFER) + bytes) == 0;
        }
        // Bulk requests may run for long, and a ride behind them needs a stream. So they leave most of the
        // memory of unopened streams to the send buffer, which gives it back, and all that the peer needs now.
        let pool = self.bytes + h3.quic().unopened_streams().unneeded_bytes;
        held <= self.bytes + BULK_LOAN && held + sending.max(BULK_SEND_BUFFER) + RESERVE_BYTES <= pool
    }

    /// Whether enough is running to keep the link busy, so that more would only take from the send buffer.
    pub(super) fn is_behind_link(&self, h3: &Connection, interactive: bool) -> bool {
        let (held, pool) =
            (self.held.load(Relaxed), self.bytes + h3.quic().unopened_streams().unneeded_bytes);
        held >= BULK_BEHIND_LINK << usize::from(interactive) && is_link_full(h3)
            || !interactive
                && self.link_was_full.load(Relaxed)
                && held + PROVEN_SEND_BUFFER + RESERVE_BYTES > pool
    }

    /// Whether responses wait for the link, and requests have taken the send buffer that would keep it busy.
    pub(super) fn starves_link(&self, h3: &Connection) -> bool {
        let pool = self.bytes + h3.quic().unopened_streams().unneeded_bytes;
        let taken = self.held.load(Relaxed) + self.unpaid(h3) + RESERVE_BYTES;
        // Starting fewer requests wins back nothing from long polls, so the buffer is owed a share of the rest.
        let rest = pool.saturating_sub(self.unanswered.load(Relaxed));
        let owed = PROVEN_SEND_BUFFER as u64 * rest as u64 / pool as u64;
        taken + owed as usize > pool && is_link_full(h3)
    }

    /// Has the send buffer leave `bytes` free as it drains. Otherwise a download would keep it full for good.
    pub(super) fn want(&self, bytes: usize) {
        self.wanted.store(bytes, Relaxed);
    }

    pub(super) fn fit_send_buffer(&self, h3: &mut Connection) {
        if is_link_full(h3) {
            self.link_was_full.store(true, Relaxed);
        }
        let taken = self.held.load(Relaxed) + self.wanted.load(Relaxed) + self.unpaid(h3) + RESERVE_BYTES;
        h3.quic_mut().set_aside(taken.saturating_sub(self.beside_buffer));
    }

    /// By how much what is held, and `more`, would pass the pool as it is now.
    fn overdraft(&self, h3: &Connection, more: usize) -> usize {
        let pool = self.bytes + h3.quic().unopened_streams().forbidden_bytes;
        (self.held.load(Relaxed) + more).saturating_sub(pool)
    }

    fn sending(&self, h3: &Connection) -> usize {
        h3.quic().unacked_bytes() + self.unpaid(h3)
    }

    /// The bytes that wait for flow control, beyond those that requests have been charged for.
    fn unpaid(&self, h3: &Connection) -> usize {
        h3.queued_bytes().saturating_sub(self.running.load(Relaxed) * PREPAID_BYTES)
    }
}

/// With little in flight it is the peer's credit that responses wait for, which is each stream's own affair.
fn is_link_full(h3: &Connection) -> bool {
    h3.queued_bytes() > 0 && h3.quic().unacked_bytes() >= LEAST_SEND_BUFFER / 2
}
