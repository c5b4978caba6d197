//! When each name last changed, as far as this edge knows. It has no I/O and no clock.
//!
//! A change is a purge, a write, or the edge's own start, before which anything may have happened. An edge takes from a
//! neighbour only what the origin was asked for after the last one. So nothing outlives its purge by way of a neighbour,
//! whatever that neighbour has heard of. To forget a change is to move the start up to it, which costs only fetches.

use std::collections::HashMap;
use std::time::Duration;

use larkwire_runtime::safeguard::Safeguard;
use tokio::time::Instant;

use super::key::Name;
use super::purges::Scopes;
use super::record::{Change, ChangesRecord};

/// It remembers at least this many, and at most twice as many.
const GENERATION: usize = 1 << 16;

pub(super) struct Changes {
    /// No earlier change is remembered.
    start: Instant,
    /// By the mark of a purge's scope or of a write's name.
    recent: HashMap<u64, Instant>,
    older: HashMap<u64, Instant>,
    /// Of any purge, so that a long name is not hashed at every segment.
    longest_prefix: usize,
}

impl Changes {
    pub(super) fn new(now: Instant) -> Self {
        let start = if Safeguard::StartBarsLoans.holds() { now } else { now - Duration::from_secs(3600) };
        Self { start, recent: HashMap::new(), older: HashMap::new(), longest_prefix: 0 }
    }

    pub(super) fn on_purge(&mut self, scopes: &Scopes, now: Instant) {
        if scopes.marks.len() > GENERATION {
            return self.forget_all(now);
        }
        self.longest_prefix = self.longest_prefix.max(scopes.longest_prefix);
        scopes.marks.iter().for_each(|&mark| self.note(mark, now));
    }

    pub(super) fn on_write(&mut self, name: &Name, now: Instant) {
        self.note(name.own_mark(), now);
    }

    /// Anything may have changed.
    pub(super) fn forget_all(&mut self, now: Instant) {
        self.start = now;
    }

    pub(super) fn last(&self, name: &Name) -> Instant {
        let marks = name.scope_marks(self.longest_prefix).chain([name.own_mark()]);
        let times = marks.filter_map(|mark| self.recent.get(&mark).or_else(|| self.older.get(&mark)));
        times.copied().fold(self.start, Instant::max)
    }

    /// For the edge that takes over.
    pub(super) fn record(&self, now: Instant) -> ChangesRecord {
        let ago = |time: Instant| (now - time).as_micros() as u64;
        let changes = self.older.iter().chain(&self.recent);
        let changes = changes.map(|(&mark, &time)| Change { mark, ago_us: ago(time) });
        ChangesRecord {
            start_ago_us: ago(self.start),
            changes: changes.collect(),
            longest_prefix: self.longest_prefix as u64,
        }
    }

    /// Goes on from an old edge's, in place of its own start.
    pub(super) fn adopt(&mut self, record: &ChangesRecord, now: Instant) {
        debug_assert!(self.older.is_empty(), "an edge takes over before it serves");
        let time = |ago_us| now.checked_sub(Duration::from_micros(ago_us)).unwrap_or(now);
        self.start = time(record.start_ago_us);
        self.longest_prefix = self.longest_prefix.max(record.longest_prefix as usize);
        self.older.extend(record.changes.iter().map(|change| (change.mark, time(change.ago_us))));
    }

    fn note(&mut self, mark: u64, now: Instant) {
        if self.recent.len() == GENERATION {
            let forgotten = std::mem::replace(&mut self.older, std::mem::take(&mut self.recent));
            self.start = forgotten.into_values().fold(self.start, Instant::max);
        }
        self.recent.insert(mark, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cache::key::{Key, Scope};

    fn name(target: &str) -> Name {
        Key::of_resource(format!("a.test\n{target}\nmain").into()).name()
    }

    fn scope(prefix: &str) -> Scope {
        Scope { host: None, prefix: prefix.into() }
    }

    #[test]
    fn a_purge_counts_for_just_the_names_that_it_removes_and_a_write_for_its_own() {
        let parts = ["/1", "/10", "/1.png", "//1", "/%31", "?q", "?q/", "?q/1", "?", "/", ""];
        let targets = Vec::from_iter(parts.iter().flat_map(|a| parts.map(|b| format!("/t{a}{b}"))));
        let start = Instant::now();
        let later = start + Duration::from_secs(1);
        for changed in targets.iter().map(String::as_str).chain(["/"]) {
            let [mut purged, mut written] = [(); 2].map(|()| Changes::new(start));
            purged.on_purge(&Scopes::new(vec![scope(changed)]), later);
            written.on_write(&name(changed), later);
            for target in &targets {
                let other = name(target);
                assert_eq!(
                    purged.last(&other) == later,
                    scope(changed).matcher()(&other),
                    "{changed} {target}"
                );
                assert_eq!(written.last(&other) == later, name(changed) == other, "{changed} {target}");
            }
        }
    }

    #[test]
    fn a_change_on_one_host_counts_for_no_other() {
        let start = Instant::now();
        let later = start + Duration::from_secs(1);
        let mut changes = Changes::new(start);
        changes.on_purge(&Scopes::new(vec![Scope { host: Some("b.test".into()), ..scope("/") }]), later);
        changes.on_write(&Key::of_resource("b.test\n/t\nmain".into()).name(), later);
        assert_eq!(changes.last(&name("/t")), start);
        changes.on_purge(&Scopes::new(vec![Scope { host: Some("A.test".into()), ..scope("/") }]), later);
        assert_eq!(changes.last(&name("/t")), later);
    }

    #[test]
    fn a_long_name_is_hashed_only_as_far_as_a_purge_reaches() {
        let long = name(&format!("/t?{}", "/".repeat(60_000)));
        assert_eq!(long.scope_marks(2).count(), 6);
    }

    #[test]
    fn no_change_comes_to_look_earlier_when_it_is_forgotten_or_handed_over() {
        let start = Instant::now();
        let at = |number: usize| start + Duration::from_millis(number as u64);
        let mut changes = Changes::new(start);
        let count = 3 * GENERATION + 10;
        for number in 0..count {
            changes.on_write(&name(&format!("/t/{number}")), at(number));
        }
        let mut heir = Changes::new(at(count));
        heir.adopt(&changes.record(at(count)), at(count));
        for changes in [changes, heir] {
            assert!(
                (0..count)
                    .step_by(97)
                    .all(|number| changes.last(&name(&format!("/t/{number}"))) >= at(number))
            );
            assert_eq!(changes.last(&name("/t/other")), at(2 * GENERATION - 1));
        }
    }
}
