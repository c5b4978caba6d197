//! What a server has done, for metrics.

use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;
use larkwire_h3::HeaderBytes;
use larkwire_runtime::driver::{self, Session};
use larkwire_runtime::own_answers;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{Census, Peer};

const STALL: Duration = Duration::from_secs(3);

/// A server's totals since it started, and its state now.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// HTTP/3 connections now, those in their handshake included.
    pub connections: u64,
    /// TCP connections now.
    pub tcp_connections: u64,
    /// Handshakes completed, over QUIC and TCP.
    pub handshakes: u64,
    /// Those of them that took early data.
    pub early_handshakes: u64,
    /// All handshakes, by their client's software.
    pub clients: Census,
    /// Attempts to connect that were told to prove their address first.
    pub retries: u64,
    /// Attempts to connect that were refused or dropped, for want of memory or time or during a drain.
    pub refused_connections: u64,
    /// Connections closed for their memory: silent ones, or the largest when the budget was about to break.
    pub evicted_connections: u64,
    /// Requests handed to the service.
    pub requests: u64,
    /// Requests that were not interactive, turned away for want of time or memory.
    pub shed_bulk: u64,
    /// Interactive requests turned away for want of time or memory.
    pub shed_interactive: u64,
    /// Requests turned away because their connection had been cancelling too many.
    pub shed_resetting: u64,
    /// Requests that got 400, 414 or 431 in place of the service, since their heads could not be read.
    pub unreadable_requests: u64,
    /// Connections that ended because a bug made their code panic.
    pub panics: u64,
    /// Packets that reached the wrong worker and were passed on.
    pub stray_packets: u64,
    /// How long the oldest request now has waited for its turn.
    pub lag: Duration,
    /// 100 while any worker has its clients keep their interactive requests to a ration, and else 0.
    pub held_back_percent: u16,
    /// 100 while any has its clients hold back their bulk requests, and else 0.
    pub bulk_held_back_percent: u16,

    /// The memory budget.
    pub memory_budget: u64,
    /// The part of it that connections hold just by being open.
    pub memory_reserved: u64,
    /// The part of it that running requests, unread data and unacknowledged data hold.
    pub memory_lent: u64,
    /// The greatest share of its own budget that any worker's connections hold just by being open, in percent.
    pub most_reserved_percent: u16,

    /// Response headers before and after compression.
    pub header_bytes: HeaderBytes,
    /// Request headers before and after compression.
    pub received_header_bytes: HeaderBytes,
    /// Connections whose encoder has now waited over 3 s for an acknowledgement.
    pub stalled_encoders: u64,
    /// Inserts that found no room in the table or no credit. A steady rise is a pinned table.
    pub refused_inserts: u64,
    /// Fields that were spelled out although they belong in the table.
    pub literal_fallbacks: u64,
    /// Streams that are now waiting for table inserts.
    pub blocked_streams: u64,
    /// The most that ever did on one connection.
    pub blocked_streams_peak: u64,
    /// The most memory that one connection's decoder ever took.
    pub decoder_bytes_peak: u64,

    /// UDP payload sent.
    pub sent_bytes: u64,
    /// UDP payload received.
    pub received_bytes: u64,
    /// The part of `sent_bytes` that repair added.
    pub repair_bytes: u64,
    /// Packets sent.
    pub sent_packets: u64,
    /// Packets declared lost.
    pub lost_packets: u64,
}

/// One worker's counters. Another thread takes the lock only to read them.
#[derive(Default)]
pub(super) struct Tally(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// The worker's own counters, and the totals of connections that are gone.
    stats: Stats,
    live: FxHashMap<usize, Arc<Session>>,
    logs_unreadable: bool,
}

impl Tally {
    pub(super) fn count(&self, change: impl FnOnce(&mut Stats)) {
        change(&mut self.0.lock().stats);
    }

    pub(super) fn count_unreadable(&self, peer: Peer, status: StatusCode) {
        self.count(|stats| stats.unreadable_requests += 1);
        if self.0.lock().logs_unreadable {
            own_answers::log_unreadable(peer.addr, peer.protocol, status);
        }
    }

    pub(super) fn log_unreadable(&self, is_on: bool) {
        self.0.lock().logs_unreadable = is_on;
    }

    pub(super) fn register(&self, session: &Arc<Session>) {
        self.0.lock().live.insert(session.handle.0, session.clone());
    }

    /// Moves a connection's totals to the worker's, in one step so that no counter ever goes down.
    pub(super) fn retire(&self, session: &Session, last: &larkwire_h3::Stats) {
        let mut counts = self.0.lock();
        counts.live.remove(&session.handle.0);
        counts.stats.add_connection(last);
    }

    pub(super) fn add_to(&self, total: &mut Stats) {
        let live: Vec<_> = {
            let counts = self.0.lock();
            total.add_worker(&counts.stats);
            counts.live.values().cloned().collect()
        };
        let now = driver::now();
        for session in live {
            let stats = session.lock().h3.stats();
            total.add_connection(&stats);
            total.connections += 1;
            total.stalled_encoders +=
                u64::from(stats.unacknowledged_since.is_some_and(|since| since + STALL < now));
            total.blocked_streams += stats.blocked_streams as u64;
        }
    }
}

impl Stats {
    fn add_connection(&mut self, connection: &larkwire_h3::Stats) {
        self.add_worker(&Self {
            header_bytes: connection.header_bytes,
            received_header_bytes: connection.received_header_bytes,
            refused_inserts: connection.encoder.refused_inserts,
            literal_fallbacks: connection.encoder.literal_fallbacks,
            blocked_streams_peak: connection.blocked_streams_peak as u64,
            decoder_bytes_peak: connection.decoder_bytes_peak as u64,
            sent_bytes: connection.quic.sent_bytes,
            received_bytes: connection.quic.received_bytes,
            repair_bytes: connection.quic.repair_bytes,
            sent_packets: connection.quic.sent_packets,
            lost_packets: connection.quic.lost_packets,
            ..Self::default()
        });
    }

    fn add_worker(&mut self, other: &Self) {
        macro_rules! sum {
            ($($field:ident)*) => { $(self.$field += other.$field;)* };
        }
        sum!(tcp_connections handshakes retries refused_connections evicted_connections requests stray_packets panics);
        sum!(unreadable_requests);
        sum!(shed_bulk shed_interactive shed_resetting header_bytes refused_inserts literal_fallbacks);
        sum!(early_handshakes received_header_bytes sent_bytes received_bytes repair_bytes sent_packets lost_packets);
        self.blocked_streams_peak = self.blocked_streams_peak.max(other.blocked_streams_peak);
        self.decoder_bytes_peak = self.decoder_bytes_peak.max(other.decoder_bytes_peak);
    }
}
