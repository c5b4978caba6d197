//! Shares out the disk's budget, and the descriptors for its files. It has no I/O.
//!
//! A connection may take as much as it leaves free. So one alone can have half, and a crowd settles at equal shares.
//! Those that come in turn would each halve what is left, so one that came early must give way to them in the end.

use std::collections::HashMap;
use std::net::SocketAddr;

/// A connection gives way once it holds this many times what is free.
const CROWDING: u64 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Amount {
    pub(super) bytes: u64,
    pub(super) files: u64,
}

pub(super) struct Room {
    budget_bytes: u64,
    free: Amount,
    held: HashMap<SocketAddr, Amount>,
}

impl Room {
    pub(super) fn new(budget: Amount) -> Self {
        Self { budget_bytes: budget.bytes, free: budget, held: HashMap::new() }
    }

    pub(super) fn budget(&self) -> u64 {
        self.budget_bytes
    }

    pub(super) fn used(&self) -> u64 {
        self.budget_bytes - self.free.bytes
    }

    pub(super) fn raise_budget(&mut self, bytes: u64) {
        let more = bytes.saturating_sub(self.budget_bytes);
        self.budget_bytes += more;
        self.free.bytes += more;
    }

    pub(super) fn fits(&self, peer: SocketAddr, more: Amount) -> bool {
        let held = self.held.get(&peer).copied().unwrap_or_default();
        let fits = |held: u64, more: u64, free: u64| {
            more == 0 || held.saturating_add(more) <= free.saturating_sub(more)
        };
        fits(held.bytes, more.bytes, self.free.bytes) && fits(held.files, more.files, self.free.files)
    }

    pub(super) fn must_give_way(&self, peer: SocketAddr) -> bool {
        let held = self.held.get(&peer).copied().unwrap_or_default();
        held.bytes / CROWDING > self.free.bytes || held.files / CROWDING > self.free.files
    }

    /// Returns whether there was room.
    pub(super) fn take(&mut self, peer: SocketAddr, more: Amount) -> bool {
        if !self.fits(peer, more) {
            return false;
        }
        let held = self.held.entry(peer).or_default();
        held.bytes += more.bytes;
        held.files += more.files;
        self.free.bytes -= more.bytes;
        self.free.files -= more.files;
        true
    }

    pub(super) fn give_back(&mut self, peer: SocketAddr, amount: Amount) {
        let held = self.held.get_mut(&peer).expect("only what was taken is given back");
        held.bytes -= amount.bytes;
        held.files -= amount.files;
        self.free.bytes += amount.bytes;
        self.free.files += amount.files;
        if *held == Amount::default() {
            self.held.remove(&peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const BUDGET: Amount = Amount { bytes: 1 << 30, files: 10_000 };

    fn peer(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[test]
    fn one_connection_gets_half_and_a_crowd_leaves_room_for_a_newcomer() {
        for (piece, half) in
            [(Amount { bytes: 1 << 16, files: 0 }, 1 << 13), (Amount { bytes: 0, files: 1 }, 5000)]
        {
            let mut room = Room::new(BUDGET);
            assert_eq!((0..).take_while(|_| room.take(peer(1), piece)).count(), half);
            let mut room = Room::new(BUDGET);
            while (1..=1000).filter(|&port| room.take(peer(port), piece)).count() > 0 {}
            assert!(room.take(peer(0), piece));
        }
    }

    #[test]
    fn connections_that_come_in_turn_leave_a_newcomer_an_eighth_of_the_largest_share() {
        let piece = Amount { bytes: 1 << 12, files: 0 };
        let mut room = Room::new(BUDGET);
        for port in 1..=100 {
            while room.take(peer(port), piece) {}
            while let Some((&who, &held)) = room.held.iter().find(|(who, _)| room.must_give_way(**who)) {
                room.give_back(who, held);
            }
            let largest = room.held.values().map(|held| held.bytes).max().unwrap();
            assert!(room.fits(peer(0), Amount { bytes: largest / 8, files: 0 }), "after {port}");
        }
    }

    #[test]
    fn no_order_of_takes_passes_the_budget_or_loses_any_of_it() {
        let mut random = StdRng::seed_from_u64(7);
        let mut room = Room::new(BUDGET);
        let mut taken: Vec<(SocketAddr, Amount)> = Vec::new();
        for _ in 0..20_000 {
            let who = peer(random.random_range(0..20));
            let more = Amount { bytes: 1 << random.random_range(0..31), files: random.random_range(0..200) };
            if room.take(who, more) {
                taken.push((who, more));
            } else if !taken.is_empty() {
                let (who, amount) = taken.swap_remove(random.random_range(0..taken.len()));
                room.give_back(who, amount);
            }
            assert_eq!(taken.iter().map(|it| it.1.bytes).sum::<u64>() + room.free.bytes, BUDGET.bytes);
            assert_eq!(taken.iter().map(|it| it.1.files).sum::<u64>() + room.free.files, BUDGET.files);
        }
        taken.into_iter().for_each(|(who, amount)| room.give_back(who, amount));
        assert_eq!((room.free, room.held.len()), (BUDGET, 0));
    }
}
