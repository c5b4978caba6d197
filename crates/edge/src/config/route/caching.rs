//! A route's settings for the cache. `docs/cache.md` describes them.

use super::concern::concern;

concern! {
    struct CacheSettings {
        /// Serves shareable responses from memory, which spares the backends every hit. It is off because a hit skips a
        /// backend's own check of the caller. Turn it on for tiles and the like. See `journal/cache.md`.
        pub(crate) cache: bool,
    }
}

impl CacheSettings {
    pub(super) fn restrict(&mut self, other: &Self) {
        self.cache &= other.cache;
    }
}
