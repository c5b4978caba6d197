//! Spots bursts of like requests, which count as bulk when the app gives no priority.

use std::hash::{Hash, Hasher};
use std::time::{Duration, Instant};

use rustc_hash::FxHasher;

/// What sibling requests, such as the images of a page, have in common: their method, and their path but for the segments
/// that look like an ID or a file's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Family(u32);

impl Family {
    const MANY: usize = 8;

    pub(crate) fn of(method: &[u8], path: &[u8]) -> Self {
        let mut hasher = FxHasher::default();
        method.hash(&mut hasher);
        for segment in path.split(|&byte| byte == b'?').next().unwrap_or_default().split(|&byte| byte == b'/')
        {
            let varies = segment.iter().any(|&byte| byte.is_ascii_digit() || byte == b'.');
            (!varies).then_some(segment).hash(&mut hasher);
        }
        Self(hasher.finish() as u32)
    }

    /// Whether many of the `open` requests are its own. That shows a burst that a slow uplink or app has spread out.
    /// A few among a flood of others are not many.
    pub(crate) fn has_many_among(self, open: impl Iterator<Item = Self>) -> bool {
        let (own, all) = open.fold((0, 0), |(own, all), family| (own + usize::from(family == self), all + 1));
        own >= Self::MANY.max(all / Self::MANY)
    }
}

/// Spots a burst of siblings among requests that carry no priority.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Burst {
    last: Option<(Family, Instant)>,
    length: u32,
}

impl Burst {
    const GAP: Duration = Duration::from_millis(10);
    /// A screen's few API calls start together too, and those are interactive.
    const MIN_LENGTH: u32 = 4;

    /// Records a request, and says whether it is part of a burst.
    pub(crate) fn includes(&mut self, now: Instant, family: Family) -> bool {
        let sibling = self.last.is_some_and(|(last, at)| last == family && now <= at + Self::GAP);
        self.length = if sibling { self.length.saturating_add(1) } else { 1 };
        self.last = Some((family, now));
        self.length >= Self::MIN_LENGTH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_needs_several_siblings_close_together() {
        let (mut burst, now) = (Burst::default(), Instant::now());
        let mut includes = |at, n| burst.includes(at, Family::of(b"GET", format!("/images/{n}").as_bytes()));
        let seen: Vec<_> = (0..5).map(|n| includes(now, n)).collect();
        assert_eq!(seen, [false, false, false, true, true]);
        assert!(!includes(now + Duration::from_secs(1), 9));
    }

    #[test]
    fn requests_that_come_singly_are_a_burst_once_many_are_open() {
        let (image, order) = (Family::of(b"GET", b"/images/1"), Family::of(b"GET", b"/orders/1"));
        let includes = |family: Family, open| family.has_many_among(vec![image; open].into_iter());
        assert_eq!([includes(image, 7), includes(image, 8), includes(order, 8)], [false, true, false]);
    }

    #[test]
    fn paths_that_differ_only_in_ids_are_one_family() {
        for (path, sibling, other) in [
            ("/api/v1/images/16/3/4.mvt", "/api/v1/images/15/9/9.mvt", "/api/v1/orders/a7/b/c"),
            ("/app/images/16/3/4.mvt", "/app/images/15/9/9.mvt", "/app/orders/a7?from=/1/2"),
            ("/app/packs/1/data", "/app/packs/2/data", "/app/orders/7/position"),
            ("/static/app.js", "/static/app.css", "/static/config"),
            ("/img/a7f/thumb", "/img/c01/thumb", "/orders/a7/eta"),
            ("/image?x=1", "/image?x=2/3", "/order"),
        ] {
            let [path, sibling, other] =
                [path, sibling, other].map(|path| Family::of(b"GET", path.as_bytes()));
            assert!(path == sibling && path != other);
        }
        assert_ne!(Family::of(b"GET", b"/orders/7"), Family::of(b"PUT", b"/orders/7"));
    }
}
