//! The ledger's former identities, and the slots that have lost commits since each. Every other slot honours their stamps.

use larkwire_runtime::payment::Slots;
use serde::{Deserialize, Serialize};

use crate::safeguard::Safeguard;

/// How many identities are remembered. A stamp of an earlier one counts as lost in every slot.
const MOST: usize = 32;

/// A part of the [charter](crate::charter::Charter). A command of 0.5.0 drops it, which only ends the earlier stamps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// The latest is last.
    former: Vec<Former>,
    /// The ledger's time when a slot last left a shard, or zero.
    pub(crate) moved_at: i64,
    /// No key that an operator has imported has a later stamp.
    pub(crate) imported_until: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Former {
    identity: i64,
    lost: SlotSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct SlotSet([u64; Slots::COUNT / 64]);

impl History {
    /// Notes that the ledger gives up `identity`, since these slots may have lost commits.
    pub(crate) fn note_loss(&mut self, identity: i64, slots: impl IntoIterator<Item = usize>) {
        let earlier = self.former.len();
        self.former.push(Former { identity, lost: SlotSet::default() });
        let first = if Safeguard::LaterLoss.holds() { 0 } else { earlier };
        for slot in slots {
            self.former[first..].iter_mut().for_each(|former| former.lost.insert(slot));
        }
        self.former.retain(|former| former.lost != SlotSet::ALL);
        self.former.drain(..self.former.len().saturating_sub(MOST));
    }

    /// Whether `identity` is a former one, and `slot` has lost nothing since the ledger took it.
    pub(crate) fn honours(&self, identity: i64, slot: usize) -> bool {
        // An identity comes back with a backup, and its first entry knows every loss since.
        let Some(former) = self.former.iter().find(|former| former.identity == identity) else {
            return false;
        };
        !former.lost.contains(slot) || !Safeguard::LostSlots.holds()
    }
}

impl SlotSet {
    const ALL: Self = Self([u64::MAX; Slots::COUNT / 64]);

    fn insert(&mut self, slot: usize) {
        self.0[slot / 64] |= 1 << (slot % 64);
    }

    fn contains(&self, slot: usize) -> bool {
        self.0[slot / 64] & 1 << (slot % 64) != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identity_is_honoured_where_nothing_was_lost_since() {
        let mut history = History::default();
        history.note_loss(1, 0..10);
        history.note_loss(2, 1000..Slots::COUNT);
        let honoured =
            |identity| Vec::from_iter((0..Slots::COUNT).filter(|&slot| history.honours(identity, slot)));
        assert_eq!(honoured(1), Vec::from_iter(10..1000));
        assert_eq!(honoured(2), Vec::from_iter(0..1000));
        assert_eq!(honoured(3), [0; 0]);
    }

    #[test]
    fn it_keeps_only_the_latest_identities_that_some_slot_honours() {
        let mut history = History::default();
        (0..100).for_each(|identity| history.note_loss(identity, [7]));
        assert_eq!(history.former.len(), MOST);
        assert!(history.honours(99, 8) && !history.honours(0, 8));
        history.note_loss(100, 0..Slots::COUNT);
        assert!(history.former.is_empty());
    }
}
