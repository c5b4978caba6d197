//! Predicts whether a value will come again, from what earlier values of the same name did.
//!
//! Time is counted in header lists. A repeat is *soon* if it comes before an insert made at first
//! sight would be acknowledged, so that only a block that risks blocking can profit, and *late*
//! otherwise.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::chunked_list::ChunkedList;

/// How quickly the expected pause follows a longer one, and a shorter one. What matters is the
/// pause between bursts, not the many short ones inside them.
const PAUSE_RISE: f32 = 0.25;
const PAUSE_FALL: f32 = 0.025;
/// A value that stays away for this many of its pauses has probably been replaced.
const OVERDUE_PAUSES: f32 = 6.0;
/// How likely a new value is to come again, for each repeat that is expected of it.
const CHANCE_PER_REPEAT: f32 = 0.6;
/// The repeats that a name is credited with before its habits are known.
const BENEFIT_OF_DOUBT: f32 = 8.0;
/// Habits rest on about this many values.
const REMEMBERED_VALUES: f32 = 256.0;
/// The history holds this many sets of values for each field of a list, within limits.
const SETS_PER_FIELD: usize = 2;
const FEWEST_SETS: usize = 8;
const MOST_SETS: usize = 64;

/// The moment at which a list is encoded.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub(crate) now: u32,
    /// How many lists are unacknowledged.
    pub(crate) lag: u32,
    pub(crate) interactive: bool,
}

impl Moment {
    pub(crate) fn next(self, open_sections: usize, interactive: bool) -> Self {
        Self { now: self.now.wrapping_add(1), lag: open_sections as u32, interactive }
    }

    pub(crate) fn since(self, then: u32) -> u32 {
        self.now.wrapping_sub(then)
    }
}

/// Identifies a value of one name. A collision costs bytes, never correctness.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fingerprint(u64);

impl Fingerprint {
    #[inline]
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self(FxBuildHasher.hash_one(bytes))
    }

    #[inline]
    pub(crate) fn and(self, bytes: &[u8]) -> Self {
        Self(FxBuildHasher.hash_one((self.0, bytes)))
    }
}

/// The past of one value.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    first: u32,
    last: u32,
    /// The long pauses between sightings: it jumps up, and sinks slowly.
    pause: f32,
    soon: u8,
    late: u8,
    /// The kind of message that brought the value. Bursts and single requests repeat differently.
    interactive: bool,
}

impl Usage {
    /// A value seen for the first time.
    pub(crate) fn new(moment: Moment, habits: &mut Habits) -> Self {
        let usage = Self { interactive: moment.interactive, ..Self::since(moment, habits.first_pause) };
        habits.of(&usage)[0].add_value();
        usage
    }

    /// A value that is expected every `pause` lists from now on.
    pub(crate) fn since(moment: Moment, pause: f32) -> Self {
        Self { first: moment.now, last: moment.now, pause, ..Self::default() }
    }

    /// Records another sighting, and lets the name's habits learn from it.
    #[inline]
    pub(crate) fn repeat(&mut self, moment: Moment, habits: &mut Habits) {
        if self.late < COUNTED_REPEATS {
            self.teach(moment, habits);
        }
        self.touch(moment);
    }

    /// Records another sighting.
    #[inline]
    pub(crate) fn touch(&mut self, moment: Moment) {
        let pause = self.idle(moment) as f32;
        let rate = if pause > self.pause { PAUSE_RISE } else { PAUSE_FALL };
        self.pause += (pause - self.pause) * rate;
        self.last = moment.now;
    }

    /// Lists since the last sighting.
    pub(crate) fn idle(&self, moment: Moment) -> u32 {
        moment.since(self.last)
    }

    /// Expected sightings per list. It collapses once the value is long overdue, as a replaced
    /// token is.
    pub(crate) fn rate(&self, moment: Moment) -> f32 {
        let (idle, pause) = (self.idle(moment) as f32, self.pause.max(1.0));
        let overdue = idle / (pause * OVERDUE_PAUSES);
        1.0 / ((pause + idle) * (1.0 + overdue * overdue))
    }

    /// The usage of a value that may well never come again, if `repeats` are expected of it.
    pub(crate) fn with_chance(self, repeats: f32) -> Self {
        Self { pause: self.pause / (repeats * CHANCE_PER_REPEAT).clamp(0.01, 1.0), ..self }
    }

    pub(crate) fn is_repeat(&self) -> bool {
        self.repeats() > 0
    }

    /// Whether it has come so often, and for so long, that its rate is a record and no longer a forecast.
    pub(crate) fn is_proven(&self) -> bool {
        self.late >= COUNTED_REPEATS
    }

    /// Lists since the first sighting.
    pub(crate) fn age(&self, moment: Moment) -> u32 {
        moment.since(self.first)
    }

    fn repeats(&self) -> usize {
        usize::from(self.soon) + usize::from(self.late)
    }

    fn teach(&mut self, moment: Moment, habits: &mut Habits) {
        let stage = self.repeats();
        if stage == 0 {
            self.pause = self.idle(moment) as f32;
            habits.first_pause += (self.pause - habits.first_pause) / 4.0;
        }
        let soon = moment.since(self.first) <= moment.lag;
        let stages = habits.of(self);
        let count = if soon { &mut self.soon } else { &mut self.late };
        if *count < COUNTED_REPEATS {
            *count += 1;
            for earlier in stages.iter_mut().take(stage + 1) {
                *(if soon { &mut earlier.repeats.soon } else { &mut earlier.repeats.late }) += 1.0;
            }
            if let Some(reached) = stages.get_mut(stage + 1) {
                reached.add_value();
            }
        }
    }
}

/// Repeats beyond this many say nothing about other values: one hot path among many cold ones must
/// not make them all look warm.
const COUNTED_REPEATS: u8 = 8;

/// A number of further sightings.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Repeats {
    pub(crate) soon: f32,
    pub(crate) late: f32,
}

/// How the values of one name have behaved.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Habits {
    /// By kind of message, then by how often a value has been seen.
    stages: [[Stage; 3]; 2],
    first_pause: f32,
    /// What the very first value is expected to do.
    hope: f32,
}

/// The values that were seen some number of times, and how often they came after that.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Stage {
    values: f32,
    repeats: Repeats,
}

impl Habits {
    /// The habits of a new name. Most fields never change, so unless `varied`, hope for that.
    pub(crate) fn new(varied: bool) -> Self {
        Self {
            stages: Default::default(),
            first_pause: 1.0,
            hope: if varied { 0.0 } else { BENEFIT_OF_DOUBT },
        }
    }

    /// How often a value is expected again.
    pub(crate) fn expect(&self, usage: &Usage) -> Repeats {
        let own = Repeats { soon: usage.soon.into(), late: usage.late.into() };
        let kind = |interactive| self.stages[usize::from(interactive)].get(usage.repeats());
        let (Some(stage), Some(other)) = (kind(usage.interactive), kind(!usage.interactive)) else {
            // A value that has lasted this long is likely to last as long again.
            return own;
        };
        // `values` counts the value that is being asked about.
        let stage = if stage.values > 1.0 || other.values == 0.0 { stage } else { other };
        let prior = match usage.repeats() {
            0 if self.stages.iter().map(|kind| kind[0].values).sum::<f32>() <= 1.0 => self.hope,
            0 => 0.0,
            _ => BENEFIT_OF_DOUBT,
        };
        let values = stage.values.max(1.0);
        Repeats { soon: stage.repeats.soon / values, late: (stage.repeats.late + prior) / values }
    }

    fn of(&mut self, usage: &Usage) -> &mut [Stage; 3] {
        &mut self.stages[usize::from(usage.interactive)]
    }
}

impl Stage {
    /// Old values fade, so that habits can change.
    fn add_value(&mut self) {
        if self.values >= REMEMBERED_VALUES {
            self.values /= 2.0;
            self.repeats = Repeats { soon: self.repeats.soon / 2.0, late: self.repeats.late / 2.0 };
        }
        self.values += 1.0;
    }
}

/// The usage of recent values that are not in the table, in a small set-associative cache.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// A power of two of them.
    sets: ChunkedList<[(u32, Usage); WAYS], FEWEST_SETS>,
}

const WAYS: usize = 4;

impl History {
    pub(crate) fn memory_bytes(&self) -> usize {
        self.sets.len() * WAYS * size_of::<(u32, Usage)>()
    }

    /// Makes room for lists of this many fields. It comes before any other call.
    #[inline]
    pub(crate) fn start_list(&mut self, fields: usize) {
        self.sets.grow_to(FEWEST_SETS);
        while self.sets.len() < (SETS_PER_FIELD * fields).min(MOST_SETS) {
            // Each value now belongs in its set or in that set's twin, and goes stale in the other.
            let half = self.sets.len();
            self.sets.grow_to(2 * half);
            (0..half).for_each(|set| self.sets[half + set] = self.sets[set]);
        }
    }

    /// Records a sighting of a value.
    #[inline]
    pub(crate) fn see(&mut self, value: Fingerprint, moment: Moment, habits: &mut Habits) -> Usage {
        let (tag, slot) = self.slot(value, moment);
        if slot.0 == tag {
            slot.1.repeat(moment, habits);
        } else {
            *slot = (tag, Usage::new(moment, habits));
        }
        slot.1
    }

    /// Takes back a value that has left the table.
    pub(crate) fn remember(&mut self, value: Fingerprint, usage: Usage, moment: Moment) {
        let (tag, slot) = self.slot(value, moment);
        *slot = (tag, usage);
    }

    /// The value's tag, and its slot or else the stalest of its set. A flood of values that come
    /// once must not wash out those that repeat, so the latter age more slowly.
    #[inline]
    fn slot(&mut self, value: Fingerprint, moment: Moment) -> (u32, &mut (u32, Usage)) {
        let set = value.0 as usize & (self.sets.len() - 1);
        let (tag, set) = ((value.0 >> 32) as u32 | 1, &mut self.sets[set]);
        let staleness = |&(other, usage): &(u32, Usage)| match other {
            _ if other == tag => u32::MAX,
            0 => u32::MAX - 1,
            _ => usage.idle(moment) >> if usage.is_repeat() { 3 } else { 1 },
        };
        let way =
            (1..WAYS).fold(
                0,
                |stalest, way| if staleness(&set[way]) > staleness(&set[stalest]) { way } else { stalest },
            );
        (tag, &mut set[way])
    }
}
