//! Which shards new keys should be drawn from. It moves no key, so a wrong choice costs time and never an answer.
//!
//! These functions do no I/O.

use std::time::Duration;

use super::layout::Layout;
use crate::charter::SLOTS;
use crate::health::{LATE, Reach};
use crate::store::Site;

/// New keys are not drawn from a shard whose [drag](Reach::drag) is this much over the steadiest one's.
const AVOIDED_DRAG: Duration = Duration::from_millis(20);
/// At this much, a payment's two commits lose more than the round trip that it costs a phone to draw again.
const REFUSED_DRAG: Duration = Duration::from_millis(60);

/// A set of shards, a bit each.
type Set = u64;

/// The shards as one edge finds them at one moment. Each set holds the next.
pub(crate) struct Steering {
    layout: Layout,
    /// They would take a new key without delay.
    open: Set,
    /// A client that can draw another key is not told to.
    accepted: Set,
    preferred: Set,
}

impl Steering {
    /// `reaches` has nothing for a shard whose last batch failed.
    pub(super) fn new(layout: Layout, reaches: &[Option<Reach>], here: &Site) -> Self {
        let known = || reaches.iter().enumerate().filter_map(|(shard, reach)| Some((shard, reach.as_ref()?)));
        let those = |test: &dyn Fn(usize, &Reach) -> bool| -> Set {
            known().filter(|&(shard, reach)| test(shard, reach)).map(|(shard, _)| 1 << shard).sum()
        };
        let narrow = |set: Set, to: Set| if takes_any(&layout, set & to) { set & to } else { set };

        let open = those(&|shard, reach| reach.overdue <= LATE && layout.view(shard).is_some());
        // One that was rolled back does not honour the stamps that the others give out.
        let mut accepted = narrow(open, those(&|shard, _| layout.is_intact(shard)));
        let mut preferred = accepted;
        // A shard that has not answered since another of its region fell silent has likely been cut off with it.
        for (_, late) in known().filter(|(_, reach)| reach.overdue > LATE) {
            let spared =
                those(&|_, reach| reach.site.region != late.site.region || reach.silence < late.overdue);
            preferred = narrow(preferred, spared);
        }
        if here.region.is_some() {
            let own = those(&|_, reach| reach.site.region == here.region);
            let candidates = known().filter(|(shard, _)| preferred >> shard & 1 == 1);
            if takes_any(&layout, preferred & own) {
                accepted &= own;
                preferred &= own;
            } else if let Some((_, nearest)) = candidates.min_by_key(|(_, reach)| reach.distance) {
                preferred = narrow(preferred, those(&|_, reach| reach.site.region == nearest.site.region));
            }
        }
        // A machine that stalls off and on is open between its stalls, and a claim that it has taken must end there.
        let candidates = known().filter(|(shard, _)| preferred >> shard & 1 == 1);
        if let Some(least) = candidates.map(|(_, reach)| reach.drag).min() {
            let steady = preferred & those(&|_, reach| reach.drag <= least + AVOIDED_DRAG);
            if takes_any(&layout, steady) {
                preferred = steady;
                accepted &= those(&|_, reach| reach.drag <= least + REFUSED_DRAG);
            }
        }
        // A payment that was sent to a lost edge may have run, so it cannot take another key. It would wait for a
        // failover if its shard's primary had been lost with that edge.
        if here.zone.is_some() {
            preferred = narrow(preferred, those(&|_, reach| reach.site.zone != here.zone));
        }
        Self { layout, open, accepted, preferred }
    }

    pub(crate) fn is_open(&self, slot: usize) -> bool {
        takes(&self.layout, self.open, slot)
    }

    pub(crate) fn is_preferred(&self, slot: usize) -> bool {
        takes(&self.layout, self.preferred, slot)
    }

    /// Whether the slot is slow or down, and another is not.
    pub(crate) fn is_shut_out(&self, slot: usize) -> bool {
        !self.is_open(slot) && takes_any(&self.layout, self.open)
    }

    /// Whether the slot works, but is worth a client's round trip to leave.
    pub(crate) fn is_remote(&self, slot: usize) -> bool {
        self.is_open(slot) && !takes(&self.layout, self.accepted, slot)
    }
}

/// Whether `set` has all the shards that a new key in `slot` needs.
fn takes(layout: &Layout, set: Set, slot: usize) -> bool {
    layout.route(slot).holders().all(|shard| set >> shard & 1 == 1)
}

fn takes_any(layout: &Layout, set: Set) -> bool {
    set != 0 && (0..SLOTS).any(|slot| takes(layout, set, slot))
}
