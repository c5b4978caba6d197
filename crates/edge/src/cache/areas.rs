//! Which routes have had a write, for the edge that takes over.
//!
//! An *area* is a route in the cache's own terms: the first in a list whose scope has a response's name. So the new
//! edge finds the same area for a name as the old one did, whatever its own routes are.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::key::{Matcher, Name, Scope, Url};
use super::record::{AreaRecord, Handover};
use crate::config::{CacheSettings, RouteSettings};

/// After more purges during one take-over, all of the snapshot counts as outdated.
const MOST_PURGES: usize = 256;

#[derive(Default)]
pub(super) struct Writes {
    /// It changes only under the lock, which a write does not take.
    areas: ArcSwap<Areas>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The present list of areas, and those before it.
    lists: Vec<Weak<Areas>>,
    /// The latest snapshot's, unless too much has changed since it began.
    snapshot: Option<Snapshot>,
    frozen: Option<Handover>,
}

#[derive(Default)]
pub(super) struct Areas(Vec<Arc<Area>>);

pub(super) struct Area {
    scope: Scope,
    covers: Matcher,
    is_cached: bool,
    usage: watch::Sender<Usage>,
    /// The lists, from before reloads, in which some of its names had another area. Each lives while a write that began
    /// under it is open.
    earlier: Mutex<Vec<Weak<Areas>>>,
}

#[derive(Default)]
struct Usage {
    open: usize,
    /// A write that was refused does not count.
    is_written: bool,
    is_closed: bool,
}

/// What a snapshot holds.
#[derive(Clone)]
pub(super) struct Snapshot {
    /// The cached areas that had had no write as it began.
    included: Vec<Arc<Area>>,
    areas: Arc<Areas>,
    purged: Vec<Scope>,
}

/// One open write.
pub(super) struct Permit {
    area: Option<Arc<Area>>,
    _areas: Arc<Areas>,
}

impl Writes {
    pub(super) fn set_routes<'a>(&self, routes: impl Iterator<Item = &'a RouteSettings>) {
        let mut scopes = Vec::from_iter(routes.map(|route| (Scope::of_route(route), route.caching.cache)));
        scopes.sort_by_key(|(scope, is_cached)| {
            Reverse((scope.host.is_some(), scope.prefix.len(), *is_cached))
        });
        let mut state = self.state.lock();
        let before = self.areas.load_full();
        let is_same = before
            .0
            .iter()
            .map(|area| (&area.scope, area.is_cached))
            .eq(scopes.iter().map(|it| (&it.0, it.1)));
        if is_same || state.frozen.is_some() {
            return;
        }
        let removed =
            Vec::from_iter(before.0.iter().filter(|old| scopes.iter().all(|(scope, _)| *scope != old.scope)));
        let areas = scopes.into_iter().map(|(scope, is_cached)| {
            let kept = before.0.iter().find(|old| old.scope == scope && old.is_cached == is_cached);
            let has_gained = kept.is_none() || removed.iter().any(|old| old.scope.may_overlap(&scope));
            let area = kept.cloned().unwrap_or_else(|| Area::new(scope, is_cached, false));
            if has_gained {
                area.earlier.lock().retain(|list| list.strong_count() > 0);
                area.earlier.lock().extend(state.lists.iter().cloned());
            }
            area
        });
        let areas = Arc::new(Areas(areas.collect()));
        let list = Arc::downgrade(&areas);
        self.areas.store(areas);
        state.lists.retain(|list| list.strong_count() > 0);
        state.lists.push(list);
        state.snapshot = None;
    }

    /// Whether an old edge with these `areas` cached just what this one does, and had no write there.
    pub(super) fn are_unchanged_in(&self, areas: &Areas) -> bool {
        let own = self.areas.load_full();
        let is_same = |(own, old): (&Arc<Area>, &Arc<Area>)| {
            own.scope == old.scope && own.is_cached == old.is_cached && !old.is_written()
        };
        own.0.len() == areas.0.len() && own.0.iter().zip(&areas.0).all(is_same)
    }

    /// `None` if a new edge may already store there.
    pub(super) fn begin(&self, url: &Url) -> Option<Permit> {
        let areas = self.areas.load_full();
        let has_cache = areas.0.iter().any(|area| area.is_cached);
        let area = if has_cache { areas.cached(&url.name(&CacheSettings::default())).cloned() } else { None };
        let open = |usage: &mut Usage| {
            usage.open += usize::from(!usage.is_closed);
            !usage.is_closed
        };
        if area.as_ref().is_some_and(|area| !area.usage.send_if_modified(open)) {
            return None;
        }
        Some(Permit { area, _areas: areas })
    }

    /// Call it once the purge is done. It is `false` if this edge has yielded, so that the new one has not heard of it.
    pub(super) fn note_purge(&self, scope: Scope) -> bool {
        let mut state = self.state.lock();
        state.snapshot.take_if(|snapshot| snapshot.purged.len() == MOST_PURGES);
        if let Some(snapshot) = &mut state.snapshot {
            snapshot.purged.push(scope);
        }
        state.frozen.is_none()
    }

    /// `None` once it is frozen.
    pub(super) fn begin_snapshot(&self) -> Option<Snapshot> {
        let mut state = self.state.lock();
        if state.frozen.is_some() {
            return None;
        }
        let areas = self.areas.load_full();
        let included = areas.0.iter().filter(|area| area.knows_its_writes() && !area.is_written());
        let included = included.cloned().collect();
        state.snapshot = Some(Snapshot { included, areas, purged: Vec::new() });
        state.snapshot.clone()
    }

    pub(super) fn freeze(&self) -> Handover {
        let mut state = self.state.lock();
        if let Some(handover) = &state.frozen {
            return handover.clone();
        }
        let mut handover = Handover::default();
        for area in &self.areas.load().0 {
            area.usage.send_modify(|usage| {
                usage.is_written |= usage.open > 0;
                usage.is_closed = !usage.is_written;
            });
            let scope = area.scope.clone().into();
            handover.areas.push(AreaRecord {
                scope,
                is_cached: area.knows_its_writes(),
                is_written: area.is_written(),
            });
        }
        if let Some(snapshot) = state.snapshot.take() {
            let written =
                snapshot.included.iter().filter(|area| area.is_written()).map(|area| area.scope.clone());
            handover.outdated = written.chain(snapshot.purged).map(Into::into).collect();
            handover.lists_all_outdated = true;
        }
        state.frozen.insert(handover).clone()
    }

    pub(super) async fn end_cached(&self) {
        debug_assert!(self.state.lock().frozen.is_some(), "only an edge that has yielded refuses writes");
        let areas = self.areas.load_full();
        areas.0.iter().for_each(|area| area.usage.send_modify(|usage| usage.is_closed = true));
        for area in &areas.0 {
            _ = area.usage.subscribe().wait_for(|usage| usage.open == 0).await;
        }
    }
}

impl Areas {
    pub(super) fn from_records(records: Vec<AreaRecord>) -> Self {
        Self(records.into_iter().map(|it| Area::new(it.scope.into(), it.is_cached, it.is_written)).collect())
    }

    /// The name's area, if that is cached.
    pub(super) fn cached(&self, name: &Name) -> Option<&Arc<Area>> {
        self.0.iter().find(|area| (area.covers)(name)).filter(|area| area.is_cached)
    }
}

impl Area {
    fn new(scope: Scope, is_cached: bool, is_written: bool) -> Arc<Self> {
        let usage = watch::Sender::new(Usage { is_written, ..Usage::default() });
        Arc::new(Self { covers: scope.matcher(), scope, is_cached, usage, earlier: Mutex::default() })
    }

    /// Whether every open write to one of its names is counted in its usage.
    fn knows_its_writes(&self) -> bool {
        self.is_cached && self.earlier.lock().iter().all(|list| list.strong_count() == 0)
    }

    pub(super) fn is_written(&self) -> bool {
        self.usage.borrow().is_written
    }
}

impl Snapshot {
    pub(super) fn includes(&self, name: &Name) -> bool {
        self.areas.cached(name).is_some_and(|area| self.included.iter().any(|it| Arc::ptr_eq(it, area)))
    }
}

impl Permit {
    /// The write may have taken effect.
    pub(super) fn mark_written(&self) {
        let Some(area) = &self.area else { return };
        area.usage.send_modify(|usage| {
            debug_assert!(usage.is_written || !usage.is_closed, "a new edge was told that it may store here");
            usage.is_written = true;
        });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.area.iter().for_each(|area| area.usage.send_modify(|usage| usage.open -= 1));
    }
}

#[cfg(test)]
mod tests {
    use http::Method;

    use super::*;
    use crate::head::Head;

    fn route(writes: &Writes, routes: &[(&str, bool)]) {
        let read = |(path, cache): &(&str, bool)| {
            toml::from_str(&format!("path = '{path}'\ncache = {cache}")).unwrap()
        };
        writes.set_routes(routes.iter().map(read).collect::<Vec<RouteSettings>>().iter());
    }

    fn url(path: &str) -> Url {
        Url::of(&Head::bare(Method::PUT, format!("https://a.test{path}").parse().unwrap()))
    }

    #[test]
    fn a_write_from_before_a_reload_holds_back_only_the_routes_that_it_could_be_on() {
        let writes = Writes::default();
        route(&writes, &[("/", false), ("/tiles", true), ("/maps", true), ("/maps/edit", false)]);
        let _open = writes.begin(&url("/maps/edit/1")).unwrap();
        route(&writes, &[("/", false), ("/tiles", true), ("/maps", true), ("/other", false)]);
        route(
            &writes,
            &[("/", false), ("/tiles", true), ("/maps", true), ("/other", false), ("/fonts", true)],
        );
        let snapshot = writes.begin_snapshot().unwrap();
        let told = Areas::from_records(writes.freeze().areas);
        for (path, is_free) in [("/tiles/1", true), ("/maps/edit/1", false), ("/fonts/1", false)] {
            let name = url(path).name(&CacheSettings::default());
            assert_eq!([snapshot.includes(&name), told.cached(&name).is_some()], [is_free; 2], "{path}");
        }
    }

    #[test]
    fn too_many_purges_cost_the_snapshot_and_no_more() {
        let writes = Writes::default();
        route(&writes, &[("/tiles", true)]);
        writes.begin_snapshot().unwrap();
        for _ in 0..=MOST_PURGES {
            assert!(writes.note_purge(Scope { host: None, prefix: b"/tiles/1".into() }));
        }
        let handover = writes.freeze();
        assert!(!handover.lists_all_outdated && handover.areas[0].is_cached);
    }
}
