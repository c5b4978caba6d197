//! Sets of a table's entries.

use serde::{Deserialize, Serialize};

/// The most entries that any table holds.
pub(super) const MOST_CELLS: usize = 1024;
const WORD_CELLS: u16 = u128::BITS as u16;

/// A bit for each cell. Most tables use only the first few, which take no allocation.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct CellSet {
    first: u128,
    rest: Option<Box<Rest>>,
}

type Rest = [u128; MOST_CELLS / WORD_CELLS as usize - 1];

impl CellSet {
    pub(super) const HEAP_BYTES: usize = size_of::<Rest>();

    #[inline]
    pub(super) fn contains(&self, cell: u16) -> bool {
        let word = self.words().nth((cell / WORD_CELLS).into());
        word.is_some_and(|word| word >> (cell % WORD_CELLS) & 1 == 1)
    }

    #[inline]
    pub(super) fn insert(&mut self, cell: u16) {
        *self.word_mut(cell) |= 1 << (cell % WORD_CELLS);
    }

    pub(super) fn remove(&mut self, cell: u16) {
        *self.word_mut(cell) &= !(1 << (cell % WORD_CELLS));
    }

    pub(super) fn union(mut self, other: &Self) -> Self {
        other.words().zip(0..).for_each(|(word, at)| *self.word_mut(at * WORD_CELLS) |= word);
        self
    }

    pub(super) fn len(&self) -> usize {
        self.words().map(|word| word.count_ones() as usize).sum()
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.words().all(|word| word == 0)
    }

    /// The lowest cell that is not in the set.
    pub(super) fn first_absent(&self) -> u16 {
        let full = self.words().take_while(|&word| word == u128::MAX).count();
        full as u16 * WORD_CELLS + self.words().nth(full).map_or(0, |word| word.trailing_ones() as u16)
    }

    #[inline]
    fn words(&self) -> impl Iterator<Item = u128> {
        std::iter::once(self.first)
            .chain(self.rest.as_ref().map_or(&[][..], |rest| &rest[..]).iter().copied())
    }

    #[inline]
    fn word_mut(&mut self, cell: u16) -> &mut u128 {
        match usize::from(cell / WORD_CELLS).checked_sub(1) {
            None => &mut self.first,
            Some(at) => &mut self.rest.get_or_insert_default()[at],
        }
    }
}
