//! When a process writes the notes that a handler keeps its rows. It has no I/O and no clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

/// Clients choose the paths, so a process takes up only so many new subjects of a route in each period.
const MOST_NEW: usize = 256;
const PERIOD: Duration = Duration::from_secs(60);
/// A subject that is forgotten is only noted once more.
const MOST_REMEMBERED: usize = 4096;

/// The notes that this process has written. Each route has bounds of its own, so that none crowds another out.
#[derive(Default)]
pub(crate) struct Proofs(BTreeMap<Arc<str>, OfRoute>);

#[derive(Default)]
pub(crate) struct OfRoute {
    /// By the first half of their addresses.
    written: BTreeMap<u64, Written>,
    /// When the period began, and how many subjects it has brought.
    period: Option<(Instant, usize)>,
}

struct Written {
    at: Instant,
    /// A bit for each.
    shards: u64,
}

impl Proofs {
    pub(crate) fn of(&mut self, route: &Arc<str>) -> &mut OfRoute {
        self.0.entry(route.clone()).or_default()
    }
}

impl OfRoute {
    /// Whether the shard is to be given a note now.
    pub(crate) fn take_due(&mut self, prefix: u64, shard: usize, now: Instant, life: Duration) -> bool {
        if !self.written.contains_key(&prefix) && !self.admit(now) {
            return false;
        }
        let written = self.written.entry(prefix).or_insert(Written { at: now, shards: 0 });
        if now.duration_since(written.at) > life {
            *written = Written { at: now, shards: 0 };
        }
        let is_due = written.shards & 1 << shard == 0;
        written.shards |= 1 << shard;
        is_due
    }

    fn admit(&mut self, now: Instant) -> bool {
        self.period.take_if(|(began, _)| now.duration_since(*began) > PERIOD);
        let (_, count) = self.period.get_or_insert((now, 0));
        if *count == MOST_NEW {
            return false;
        }
        *count += 1;
        if self.written.len() == MOST_REMEMBERED {
            self.written.clear();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_paths_writes_few_notes_and_stops_no_renewal() {
        let life = Duration::from_secs(10);
        let start = Instant::now();
        let mut all = Proofs::default();
        let proofs = all.of(&"/tips/".into());
        let written = (0..100_000).filter(|&prefix| proofs.take_due(prefix, 0, start, life)).count();
        assert_eq!(written, MOST_NEW);
        assert!(!proofs.take_due(0, 0, start + life, life));
        assert!(proofs.take_due(0, 1, start + life, life));
        assert!(proofs.take_due(0, 0, start + 2 * life, life));
        assert!(proofs.take_due(100_000, 0, start + 2 * PERIOD, life));
    }

    #[test]
    fn a_flood_on_one_route_leaves_another_its_room() {
        let now = Instant::now();
        let mut proofs = Proofs::default();
        let flooded = proofs.of(&"/tips/".into());
        assert!(!(0..1000).all(|prefix| flooded.take_due(prefix, 0, now, PERIOD)));
        assert!(proofs.of(&"/pay/".into()).take_due(1000, 0, now, PERIOD));
    }
}
