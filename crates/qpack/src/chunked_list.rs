//! A list that grows in small allocations.

use std::ops::{Index, IndexMut};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A list that grows `N` default items at a time, and never moves them.
///
/// An edge keeps several lists for each client. A `Vec` would leave up to half of its room unused, and would
/// grow into the allocator's sizes for response bodies, where one survivor keeps a page of them resident.
#[derive(Debug, Default)]
pub(crate) struct ChunkedList<T, const N: usize>(Vec<Box<[T; N]>>);

impl<T: Default, const N: usize> ChunkedList<T, N> {
    /// How many items there are: a multiple of `N`.
    pub(crate) fn len(&self) -> usize {
        N * self.0.len()
    }

    /// Makes sure that there are at least `len` items.
    pub(crate) fn grow_to(&mut self, len: usize) {
        while self.len() < len {
            self.0.push(Box::new(std::array::from_fn(|_| T::default())));
        }
    }

    #[inline]
    pub(crate) fn get(&self, at: usize) -> Option<&T> {
        self.0.get(at / N).map(|chunk| &chunk[at % N])
    }

    /// The heap that `len` items take at most, apart from what they own.
    pub(crate) fn memory_bytes(len: usize) -> usize {
        len.div_ceil(N) * (size_of::<[T; N]>() + 4 * size_of::<Box<T>>())
    }
}

impl<T, const N: usize> Index<usize> for ChunkedList<T, N> {
    type Output = T;

    #[inline]
    fn index(&self, at: usize) -> &T {
        &self.0[at / N][at % N]
    }
}

impl<T, const N: usize> IndexMut<usize> for ChunkedList<T, N> {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut T {
        &mut self.0[at / N][at % N]
    }
}

impl<T: Serialize, const N: usize> Serialize for ChunkedList<T, N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|chunk| chunk.as_slice()))
    }
}

impl<'de, T: Deserialize<'de>, const N: usize> Deserialize<'de> for ChunkedList<T, N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let chunks = Vec::<Box<[T]>>::deserialize(deserializer)?.into_iter().map(Box::try_from);
        chunks.collect::<Result<_, _>>().map(Self).map_err(|_| D::Error::custom("a chunk has another length"))
    }
}
