//! A route's settings for the cache and for compression. `docs/cache.md` describes them.

use super::concern::concern;

concern! {
    struct CacheSettings {
        /// Serves shareable responses from memory, which spares the backends every hit. It is off because a hit skips a
        /// backend's own check of the caller. Turn it on for tiles and the like. See `journal/cache.md`.
        pub(crate) cache: bool,
        /// Compresses text and vector tiles, which takes a third to nine tenths off their bytes. It is off because it costs
        /// CPU and weakens the ETag. Turn it on where the backend does not compress. See `journal/compression.md`.
        pub(crate) compress: bool,
    }
}

impl CacheSettings {
    pub(super) fn restrict(&mut self, other: &Self) {
        self.cache &= other.cache;
        self.compress &= other.compress;
    }
}
