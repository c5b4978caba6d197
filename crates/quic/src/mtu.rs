//! Finds the longest datagram that the path carries (RFC 9000 section 14.3, RFC 8899).

use crate::time::{Span, Time};

/// What every QUIC path carries (RFC 9000 section 14).
pub(crate) const BASE_MTU: u16 = 1200;
/// The UDP payloads to try, in order: Ethernet under IPv6, and then the tunnels of cellular networks.
const CANDIDATES: [u16; 4] = [1452, 1372, 1312, 1252];
/// RFC 8899 section 5.1.2.
const PROBES: u8 = 3;
/// How many times in a row long packets are lost, while short ones arrive, before the path counts as narrower.
const BLACK_HOLE_LOSSES: u8 = 4;
/// So many lost at once put the size in doubt: packets are short until a probe has settled it.
const DOUBTFUL_PACKETS: u32 = 4;
/// When to search again after that, as on a radio it is often bad luck. The wait doubles each time.
const FIRST_RETRY: Span = Span::from_secs(5);
/// When to search again for more than was found (RFC 8899 section 5.1.1).
const RAISE_AFTER: Span = Span::from_secs(600);

#[derive(Debug)]
pub(crate) struct MtuDiscovery {
    current: u16,
    /// The peer's `max_udp_payload_size`.
    peer_limit: u16,
    /// The size that the search has come to, and how many probes of it were lost.
    candidate: u8,
    lost_probes: u8,
    /// When the next probe may leave. `None` while one is in flight, or once the largest size is found.
    probe_at: Option<Time>,
    /// The newest long packet that has arrived.
    long_acked: u64,
    suspicious_losses: u8,
    black_holes: u8,
}

impl MtuDiscovery {
    pub(crate) fn new(peer_limit: u16) -> Self {
        Self {
            current: BASE_MTU,
            peer_limit,
            candidate: 0,
            lost_probes: 0,
            probe_at: Some(Time::START),
            long_acked: 0,
            suspicious_losses: 0,
            black_holes: 0,
        }
    }

    pub(crate) fn current(&self) -> u16 {
        self.current
    }

    /// A search from the start, towards the same peer.
    pub(crate) fn afresh(&self) -> Self {
        Self::new(self.peer_limit)
    }

    pub(crate) fn on_new_path(&mut self) {
        *self = self.afresh();
    }

    /// The size of a probe to send now. No timer asks for one, so an idle connection stays silent.
    pub(crate) fn poll_probe(&mut self, now: Time) -> Option<u16> {
        self.probe_at.take_if(|at| *at <= now)?;
        let size = CANDIDATES.get(usize::from(self.candidate)).map(|size| self.peer_limit.min(*size));
        let size = size.filter(|size| *size > self.current);
        if size.is_none() && self.candidate > 0 {
            (self.candidate, self.probe_at) = (0, Some(now + RAISE_AFTER));
        }
        size
    }

    pub(crate) fn on_probe_acked(&mut self, now: Time, size: u16) {
        (self.current, self.lost_probes, self.probe_at) = (size, 0, Some(now));
    }

    pub(crate) fn on_probe_lost(&mut self, now: Time) {
        self.lost_probes = (self.lost_probes + 1) % PROBES;
        self.candidate = self.candidate.saturating_add((self.lost_probes == 0).into());
        self.probe_at = Some(now);
    }

    pub(crate) fn on_acked(&mut self, number: u64, size: u16) {
        if size > BASE_MTU && number > self.long_acked {
            (self.long_acked, self.suspicious_losses) = (number, 0);
        }
    }

    /// Whether the loss of a packet may be due to its size, as no later long one has arrived.
    pub(crate) fn may_be_too_long(&self, number: u64, size: u16) -> bool {
        size > BASE_MTU && number >= self.long_acked && self.current > BASE_MTU
    }

    /// Takes in how many such packets were just declared lost together.
    pub(crate) fn on_long_lost(&mut self, now: Time, packets: u32) {
        if packets >= DOUBTFUL_PACKETS {
            *self = Self { black_holes: self.black_holes, ..Self::new(self.peer_limit) };
            return;
        }
        self.suspicious_losses += 1;
        if self.suspicious_losses == BLACK_HOLE_LOSSES {
            let probe_at = Some(now + FIRST_RETRY * (1 << self.black_holes));
            *self =
                Self { probe_at, black_holes: (self.black_holes + 1).min(7), ..Self::new(self.peer_limit) };
        }
    }
}
