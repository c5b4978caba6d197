//! Where noq and rustls keep the parts of a connection that every packet needs, so that they can be
//! [prefetched](crate::cache).
//!
//! Those parts are private. They are found by the look of the words that point to them, and their sizes were measured
//! on the pinned noq. A wrong guess costs speed and nothing else, as no address found here is ever followed.

use noq_proto::{Connection, PathId, TransportConfig};

use crate::cache::{self, Span};

const PATH_BYTES: usize = 1160;
const NUMBER_SPACE_BYTES: usize = 592;
const PATH_STATS_BYTES: usize = 732;
const PACKET_KEY_BYTES: usize = 576;
const HEADER_KEY_BYTES: usize = 272;
/// A `BTreeMap`'s node has room for this many values, and keeps its keys and its length behind them.
const NODE_VALUES: usize = 11;
const NODE_KEYS_BYTES: usize = 56;
/// A small `HashMap` points to this many bytes of tags, and keeps its first value just before them.
const TAGS_BYTES: usize = 16;
/// Smaller words are taken for counts.
const LOWEST_ADDRESS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Footprint {
    /// Our wrapper, noq's box and rustls's key.
    sealing: [Span; 3],
    opening: [Span; 3],
    header_keys: [[Span; 2]; 2],
    config: Span,
    maps: Box<[Span]>,
}

impl Footprint {
    pub(super) fn on_sealing<T, K: ?Sized>(&mut self, wrapper: &T, key: &K) {
        self.sealing = packet_key(wrapper, key);
    }

    pub(super) fn on_opened<T, K: ?Sized>(&mut self, wrapper: &T, key: &K) {
        self.opening = packet_key(wrapper, key);
    }

    pub(super) fn on_header_keys<K: ?Sized>(&mut self, keys: [&K; 2]) {
        self.header_keys = keys.map(|key| [Span::of(key), behind(key, HEADER_KEY_BYTES)]);
    }

    pub(super) fn on_config(&mut self, config: &TransportConfig) {
        self.config = Span::of(config);
    }

    /// Finds the maps in which noq keeps an entry for each path. With one path they never move.
    pub(super) fn survey(&mut self, noq: &Connection) {
        let words: Vec<_> = cache::words(noq).collect();
        let controller = noq.congestion_state(PathId::ZERO).map(Span::of);
        self.maps = trees(&words).into_iter().flatten().chain(tables(&words)).chain(controller).collect();
    }

    pub(super) fn prefetch(&self) {
        let keys = self.sealing.iter().chain(&self.opening).chain(self.header_keys.as_flattened());
        self.maps.iter().chain([&self.config]).chain(keys).for_each(|span| span.prefetch());
    }
}

fn packet_key<T, K: ?Sized>(wrapper: &T, key: &K) -> [Span; 3] {
    [Span::of(wrapper), Span::of(key), behind(key, PACKET_KEY_BYTES)]
}

/// What a `Box<dyn _>` holds.
fn behind<T: ?Sized>(boxed: &T, bytes: usize) -> Span {
    cache::words(boxed).next().map_or_else(Span::default, |start| Span { start, bytes })
}

/// The value and the key in each `BTreeMap` of one entry, which is a node, a height and a length. Three are the
/// number spaces, and lie evenly in an array. The other has the path.
fn trees(words: &[usize]) -> Vec<[Span; 2]> {
    let is_tree = |at: &usize| matches!(words[*at..], [(LOWEST_ADDRESS..), 0, 1, ..]);
    let places: Vec<_> = (0..words.len()).filter(is_tree).collect();
    let spaces =
        places.windows(3).find(|three| three[1] - three[0] == three[2] - three[1]).unwrap_or_default();
    let node = |at: &usize| {
        let (start, bytes) = (words[*at], if spaces.contains(at) { NUMBER_SPACE_BYTES } else { PATH_BYTES });
        let keys = start.wrapping_add(NODE_VALUES * bytes);
        [Span { start, bytes }, Span { start: keys, bytes: NODE_KEYS_BYTES }]
    };
    places.iter().map(node).collect()
}

/// The value in each `HashMap` of one entry, which is its tags, a mask, the room that is left and a length.
/// The path's statistics are the largest.
fn tables(words: &[usize]) -> impl Iterator<Item = Span> {
    words.windows(4).filter_map(|words| match *words {
        [tags @ (LOWEST_ADDRESS..), 3, 2, 1] => {
            Some(Span { start: tags - PATH_STATS_BYTES, bytes: PATH_STATS_BYTES + TAGS_BYTES })
        }
        _ => None,
    })
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::collections::BTreeMap;

    use rustc_hash::FxHashMap;

    use super::*;

    fn covers<T>(spans: &[Span], value: &T) -> bool {
        let middle = Span::of(value).start + size_of::<T>() / 2;
        spans.iter().any(|span| (span.start..span.start + span.bytes).contains(&middle))
    }

    /// This fails if a new compiler lays its maps out in another way.
    #[test]
    fn the_values_of_maps_with_one_entry_are_found() {
        let spaces: [_; 3] =
            std::array::from_fn(|_| BTreeMap::from([(0u32, [0u64; NUMBER_SPACE_BYTES / 8])]));
        let found = trees(&cache::words(&spaces).collect::<Vec<_>>()).concat();
        for (key, value) in spaces.iter().flatten() {
            assert!(covers(&found, key) && covers(&found, value));
        }
        let mut stats = FxHashMap::default();
        stats.insert(0u32, [0u8; PATH_STATS_BYTES - 4]);
        assert!(covers(&tables(&cache::words(&stats).collect::<Vec<_>>()).collect::<Vec<_>>(), &stats[&0]));
    }
}
