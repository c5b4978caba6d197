//! Under which names the cached routes keep a URL, and so what a write to it has to remove.
//!
//! A write finds its names as it ends, by the settings of that moment. It cannot reach what other settings have stored,
//! so a route is purged whenever its names begin to be reached.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwapOption;

use super::key::{Matcher, Name, Scope, Url};
use crate::config::{CacheSettings, RouteSettings};

/// It is `None` before the first settings.
#[derive(Default)]
pub(super) struct Reach(ArcSwapOption<Vec<Arc<CachedRoute>>>);

struct CachedRoute {
    scope: Scope,
    covers: Matcher,
    rules: CacheSettings,
    /// Its origin has accepted a write.
    takes_writes: AtomicBool,
}

/// What one write reaches.
#[derive(Default)]
pub(super) struct Reached {
    pub(super) names: Vec<Arc<Name>>,
    routes: Vec<Arc<CachedRoute>>,
}

impl Reach {
    /// Returns the scopes to purge, before any request has these settings.
    pub(super) fn set_routes<'a>(&self, routes: impl Iterator<Item = &'a RouteSettings>) -> Vec<Scope> {
        let before = self.0.load_full();
        let mut gained = Vec::new();
        let mut cached = Vec::new();
        for route in routes.filter(|route| route.caching.cache) {
            let scope = Scope::of_route(route);
            let rules = route.caching.clone();
            let mut earlier = before.iter().flat_map(|routes| routes.iter());
            if let Some(same) = earlier
                .find(|old| old.scope == scope && old.rules.cache_ignores_query == rules.cache_ignores_query)
            {
                cached.push(same.clone());
                continue;
            }
            if before.is_some() {
                gained.push(scope.clone());
            }
            let covers = scope.matcher();
            cached.push(Arc::new(CachedRoute { scope, covers, rules, takes_writes: false.into() }));
        }
        self.0.store(Some(cached.into()));
        gained
    }

    /// For a write whose own route has these `rules`.
    pub(super) fn of(&self, url: &Url, rules: &CacheSettings) -> Reached {
        let cached = self.0.load();
        let Some(cached) = cached.as_ref().filter(|cached| !cached.is_empty()) else {
            return Reached::default();
        };
        let own = url.name(rules);
        let routes = Vec::from_iter(cached.iter().filter(|route| (route.covers)(&own)).cloned());
        if routes.is_empty() {
            return Reached::default();
        }
        let mut names = vec![Arc::new(own)];
        names.extend(routes.iter().map(|route| Arc::new(url.name(&route.rules))));
        names.sort();
        names.dedup();
        Reached { names, routes }
    }
}

impl Reached {
    pub(super) fn note_accepted(&self) {
        self.routes.iter().for_each(|route| route.takes_writes.store(true, Relaxed));
    }

    pub(super) fn takes_writes(&self) -> bool {
        self.routes.iter().any(|route| route.takes_writes.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use http::Method;

    use super::*;
    use crate::head::Head;

    #[test]
    fn a_write_that_no_cached_route_covers_reaches_nothing_and_so_crowds_out_no_change() {
        let routes =
            ["path = '/t'\ncache = true", "path = '/rides'"].map(|text| toml::from_str(text).unwrap());
        let reach = Reach::default();
        reach.set_routes(routes.iter());
        for (path, names) in [("/t/1", 1), ("/T//1", 1), ("/rides/1", 0), ("/tiles", 0)] {
            let head = Head::bare(Method::PUT, format!("https://a.test{path}").parse().unwrap());
            assert_eq!(reach.of(&Url::of(&head), &CacheSettings::default()).names.len(), names, "{path}");
        }
    }
}
