//! A route's settings for the cache and for compression. `docs/reference/cache.md` describes them.

use super::concern::concern;
use crate::config::values::{Parameter, Span};

concern! {
    struct CacheSettings {
        /// Serves shareable responses from memory, which spares the backends every hit. It is off because a hit skips a
        /// backend's own check of the caller. Turn it on for tiles and the like. See `journal/cache.md`.
        pub(crate) cache: bool,
        /// Lets users with different tokens in their URLs share a response. It is empty because the backend then checks no
        /// such token on a hit. List those that choose nothing in the response. See `journal/real-origins.md`.
        pub(crate) cache_ignores_query: Vec<Parameter>,
        /// Stores the answers to requests with no credentials although they are not marked `public`, and keeps those with
        /// no stated lifetime for this long. It is unset because a backend may know its caller in a way that the edge does
        /// not. Set it for a file or tile server that sends no `cache-control`. See `journal/real-origins.md`.
        pub(crate) cache_default_ttl: Option<Span>,
        /// Serves hits to requests that say `no-cache`, so that no client can send its load to the backend. It is off
        /// because a reload in a browser then brings nothing new. Turn it on for tiles. See `journal/real-origins.md`.
        pub(crate) cache_ignores_client: bool,
        /// States that the route's responses are the same for every caller, so that they need no `public`. It is off because
        /// only the backend's owner can know. Turn it on for tiles behind a key. See `journal/real-origins.md`.
        pub(crate) cache_is_public: bool,
        /// Compresses text and vector tiles, which takes a third to nine tenths off their bytes. It is off because it costs
        /// CPU and weakens the ETag. Turn it on where the backend does not compress. See `journal/compression.md`.
        pub(crate) compress: bool,
    }
}

impl CacheSettings {
    /// Whether anything depends on a request's having credentials.
    pub(crate) fn minds_credentials(&self) -> bool {
        self.compress || self.cache_default_ttl.is_some() && !self.cache_is_public
    }

    pub(in crate::config) fn check(&self, has_user: bool) -> Result<(), String> {
        let stated = [
            ("cache_ignores_query", !self.cache_ignores_query.is_empty()),
            ("cache_default_ttl", self.cache_default_ttl.is_some()),
            ("cache_ignores_client", self.cache_ignores_client),
            ("cache_is_public", self.cache_is_public),
        ];
        if !self.cache
            && let Some((name, _)) = stated.iter().find(|(_, is_stated)| *is_stated)
        {
            return Err(format!("`{name}` does nothing on a route with no cache: add `cache = true`"));
        }
        if !self.cache_ignores_query.is_empty() && !has_user && !self.cache_is_public {
            return Err("with `cache_ignores_query` nobody checks those parameters on a hit: give the route a `user`, or \
                        write `cache_is_public = true` if anyone may have its responses"
                .into());
        }
        Ok(())
    }
}
