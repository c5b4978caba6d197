//! What the device's network does to UDP.

use std::time::{Duration, Instant};

use crate::client::backoff::doubled;

/// Two flows that are cut within this time are the network's doing. One may be a NAT that forgot it.
const CUT_MEMORY: Duration = Duration::from_secs(60);
/// How long QUIC is left alone where it makes no progress. It doubles from the first of these to the second.
const SPELLS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(1800)];

/// One of the networks that the device has been on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct NetworkId(u64);

#[derive(Default)]
pub(super) struct Network {
    pub(super) id: NetworkId,
    /// TCP won the last race, so the next one does not give QUIC a head start.
    pub(super) blocks_udp: bool,
    /// The last QUIC link ended without bringing a single response.
    pub(super) last_quic_was_barren: bool,
    /// QUIC's handshakes succeed here, but until then TCP is taken to serve better.
    shuns_udp_until: Option<Instant>,
    spells: u32,
    last_cut: Option<Instant>,
}

impl Network {
    /// The next network, of which nothing is known.
    pub(super) fn next(&self) -> Self {
        Self { id: NetworkId(self.id.0 + 1), ..Self::default() }
    }

    pub(super) fn shuns_udp(&self, now: Instant) -> bool {
        self.shuns_udp_until.is_some_and(|until| now < until)
    }

    pub(super) fn shun_udp_until(&mut self, until: Instant) {
        self.shuns_udp_until = Some(until);
    }

    /// A QUIC link has fallen silent for good, though its edge answers another socket.
    pub(super) fn on_cut_flow(&mut self, now: Instant) {
        let last = self.last_cut.replace(now).max(self.shuns_udp_until);
        if last.is_some_and(|last| now < last + CUT_MEMORY) {
            self.on_no_progress(now);
        }
    }

    /// QUIC's packets are answered, but what matters of them is dropped.
    pub(super) fn on_no_progress(&mut self, now: Instant) {
        if !self.shuns_udp(now) {
            self.shun_udp_until(now + doubled(SPELLS, self.spells));
            self.spells += 1;
        }
    }
}
