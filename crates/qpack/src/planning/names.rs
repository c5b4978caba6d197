//! What a policy remembers about each field name.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::forecast::{Fingerprint, Habits};
use crate::field::{is_credential, same};
use crate::static_table::StaticIndex;

/// Names are forgotten when there are this many, beyond those in the table and those of the list at hand.
const MAX_NAMES: usize = 192;

/// The names of a connection, each with a policy's own state `T`.
#[derive(Debug, Default)]
pub(crate) struct Names<T> {
    /// Boxed, since names are large and the list may be half empty.
    all: Vec<Box<Name<T>>>,
    positions: FxHashMap<Box<[u8]>, usize>,
    /// How many were kept when names were last forgotten.
    kept: usize,
    /// The name of the previous field.
    previous: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Name<T> {
    pub(crate) print: Fingerprint,
    #[serde(skip)]
    pub(crate) statics: &'static [StaticIndex],
    pub(crate) credential: bool,
    pub(crate) habits: Habits,
    pub(crate) state: T,
    text: Box<[u8]>,
    /// The name that came after this one last time. Lists seldom change their order.
    follower: usize,
}

impl<T: Default> Names<T> {
    /// If there are too many names, forgets all but those to `keep`.
    #[inline]
    pub(crate) fn start_list(&mut self, fields: usize, keep: impl Fn(&T) -> bool) {
        if self.all.len() > MAX_NAMES + self.kept + fields {
            self.all.retain(|name| keep(&name.state));
            self.kept = self.all.len();
            self.all.shrink_to(MAX_NAMES);
            self.positions = positions(&self.all);
        }
    }

    /// The heap that they hold, given what a policy's state does.
    pub(crate) fn memory_bytes(&self, of_state: impl Fn(&T) -> usize) -> usize {
        let names =
            self.all.iter().map(|name| size_of::<Name<T>>() + 2 * name.text.len() + of_state(&name.state));
        names.sum::<usize>()
            + self.all.capacity() * size_of::<usize>()
            + self.positions.capacity() * size_of::<(Box<[u8]>, usize)>()
    }

    pub(crate) fn states_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.all.iter_mut().map(|name| &mut name.state)
    }

    /// The name of the next field.
    #[inline]
    pub(crate) fn next(&mut self, text: &[u8]) -> &mut Name<T> {
        let guess = self.all.get(self.previous).map_or(0, |previous| previous.follower);
        let right = self.all.get(guess).is_some_and(|name| same(&name.text, text));
        self.previous = if right { guess } else { self.look_up(text) };
        &mut self.all[self.previous]
    }

    fn look_up(&mut self, text: &[u8]) -> usize {
        let position = self.positions.get(text).copied().unwrap_or_else(|| {
            self.all.push(Box::new(Name {
                print: Fingerprint::of(text),
                statics: StaticIndex::with_name(text),
                credential: is_credential(text),
                habits: Habits::new(text == b":path"),
                state: T::default(),
                text: text.into(),
                follower: 0,
            }));
            self.positions.insert(text.into(), self.all.len() - 1);
            self.all.len() - 1
        });
        if let Some(previous) = self.all.get_mut(self.previous) {
            previous.follower = position;
        }
        position
    }
}

impl<T: Serialize> Serialize for Names<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { all, positions: _, kept, previous } = self;
        (all, kept, previous).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Names<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut all, kept, previous): (Vec<Box<Name<T>>>, _, _) = Deserialize::deserialize(deserializer)?;
        all.iter_mut().for_each(|name| name.statics = StaticIndex::with_name(&name.text));
        Ok(Self { positions: positions(&all), all, kept, previous })
    }
}

fn positions<T>(names: &[Box<Name<T>>]) -> FxHashMap<Box<[u8]>, usize> {
    names.iter().map(|name| name.text.clone()).zip(0..).collect()
}
