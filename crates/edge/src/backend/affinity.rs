//! Which backend of a `sticky` pool a client belongs to.
//!
//! Each pair of a client and a backend has a distance, which depends on nothing else (rendezvous hashing). So every edge
//! picks the same backend with nothing stored, and a backend that comes or goes moves only its own clients.

use std::net::IpAddr;

use http::HeaderName;
use ring::digest::{SHA256, digest};

use crate::head::Head;

/// A client or a backend. Edges of different releases must agree on it, so its making never changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Point(u64);

impl Point {
    pub(super) fn of(name: &[u8]) -> Self {
        Self(u64::from_be_bytes(*digest(&SHA256, name).as_ref().first_chunk().expect("a hash has 32 bytes")))
    }

    /// The value of the header that the pool is sticky `by`, or else the verified user, or else the client's address. A
    /// request of the edge's own has no client.
    pub(super) fn of_client(head: &Head, by: Option<&HeaderName>) -> Option<Self> {
        if let Some(value) = by.and_then(|name| head.values(name.as_ref()).find(|value| !value.is_empty())) {
            return Some(Self::of(value));
        }
        if let Some(user) = &head.user {
            return Some(Self::of(user));
        }
        Some(match head.peer?.addr.ip() {
            IpAddr::V4(address) => Self::of(&address.octets()),
            // A phone makes itself new addresses within its /64 (RFC 8981).
            IpAddr::V6(address) => Self::of(&address.octets()[..8]),
        })
    }

    /// The nearest backend wins. Each does for a share of the clients that is in proportion to its `weight`.
    pub(super) fn distance_to(self, backend: Self, weight: u64) -> u64 {
        // SplitMix64's finalizer.
        let mut mixed = self.0 ^ backend.0;
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^= mixed >> 31;
        let uniform = ((mixed >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
        // The bits of positive numbers are in the order of their values.
        (-uniform.ln() / weight.max(1) as f64).to_bits()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENTS: u32 = 20_000;

    /// The port of each client's backend, given each backend's port and weight.
    fn homes(backends: &[(u16, u64)]) -> Vec<u16> {
        let point = |port| Point::of(format!("http://10.0.0.1:{port}").as_bytes());
        let backends: Vec<_> = backends.iter().map(|&(port, weight)| (port, point(port), weight)).collect();
        let home = |client: Point| backends.iter().min_by_key(|it| client.distance_to(it.1, it.2)).unwrap().0;
        (0..CLIENTS).map(|client| home(Point::of(&client.to_be_bytes()))).collect()
    }

    #[test]
    fn clients_are_shared_out_by_weight() {
        let homes = homes(&[(1, 100), (2, 100), (3, 200), (4, 400)]);
        for (port, eighths) in [(1, 1), (2, 1), (3, 2), (4, 4)] {
            let count = homes.iter().filter(|&&home| home == port).count() as u32;
            assert!(count.abs_diff(CLIENTS * eighths / 8) < 200, "{port}: {count}");
        }
    }

    #[test]
    fn a_backend_that_joins_and_warms_up_moves_clients_only_to_itself() {
        let mut before = homes(&[(1, 100), (2, 100), (3, 100)]);
        for weight in [1, 30, 100] {
            let after = homes(&[(4, weight), (3, 100), (1, 100), (2, 100)]);
            assert_ne!(before, after);
            assert!(before.iter().zip(&after).all(|(before, after)| before == after || *after == 4));
            before = after;
        }
    }

    #[test]
    fn a_release_does_not_move_clients() {
        assert_eq!(homes(&[(1, 1), (2, 1), (3, 1)])[..12], [3, 3, 2, 3, 2, 3, 2, 1, 2, 1, 1, 2]);
    }
}
