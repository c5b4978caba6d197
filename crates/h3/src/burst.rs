//! Spots bursts of like requests, which count as bulk when the app gives no priority.

use std::hash::{Hash, Hasher};
use std::time::{Duration, Instant};

use rustc_hash::FxHasher;

/// What a client takes a request for that carries no priority. It tells a Larkwire server, which then does not guess.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Guess {
    /// Someone is waiting for it.
    Interactive,
    /// It is one of many downloads or uploads.
    Bulk,
}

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
#[derive(Debug)]
pub(crate) struct Burst<Id> {
    /// The latest requests, the newest first. There is room for the starts of two bursts that are interleaved.
    recent: [Option<Arrival<Id>>; 2 * LEADERS],
}

#[derive(Debug, Clone, Copy)]
struct Arrival<Id> {
    family: Family,
    id: Id,
    at: Instant,
}

/// So many siblings may start together, as a screen's few API calls do. One more makes a burst of them all.
const LEADERS: usize = 3;

impl<Id: Copy> Default for Burst<Id> {
    fn default() -> Self {
        Self { recent: [None; 2 * LEADERS] }
    }
}

impl<Id: Copy> Burst<Id> {
    /// The time in which they start: an app may ask for one image in each frame that it draws.
    pub(crate) const SPAN: Duration = Duration::from_millis(60);

    /// The siblings with which a new request makes a burst, if it does.
    pub(crate) fn siblings(&self, now: Instant, family: Family) -> Option<[Id; LEADERS]> {
        let recent = self.recent.iter().flatten().take_while(|arrival| now <= arrival.at + Self::SPAN);
        let mut ids = recent.filter(|arrival| arrival.family == family).map(|arrival| arrival.id);
        Some([ids.next()?, ids.next()?, ids.next()?])
    }

    pub(crate) fn record(&mut self, now: Instant, family: Family, id: Id) {
        self.recent.rotate_right(1);
        self.recent[0] = Some(Arrival { family, id, at: now });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quic::{Dir, Side, StreamId};

    /// Which of these requests, so many milliseconds apart, are found to be in a burst as they start.
    fn found(gap_ms: u64, paths: &[&str]) -> Vec<bool> {
        let mut burst = Burst::default();
        let start = Instant::now();
        let arrive = |(path, n): (&&str, u64)| {
            let now = start + Duration::from_millis(n * gap_ms);
            let family = Family::of(b"GET", path.as_bytes());
            let is_found = burst.siblings(now, family).is_some();
            burst.record(now, family, StreamId::new(Side::Client, Dir::Bi, n));
            is_found
        };
        paths.iter().zip(0..).map(arrive).collect()
    }

    #[test]
    fn a_burst_needs_several_siblings_close_together() {
        assert_eq!(found(0, &["/images/1"; 5]), [false, false, false, true, true]);
        assert_eq!(found(17, &["/images/1"; 5]), [false, false, false, true, true]);
        assert_eq!(found(30, &["/images/1"; 5]), [false; 5]);
    }

    #[test]
    fn interleaved_bursts_are_both_found_and_a_stranger_among_them_is_in_neither() {
        let paths = [["/roads/1", "/hills/1"].repeat(4), vec!["/orders/1"]].concat();
        assert_eq!(found(1, &paths)[5..], [false, true, true, false]);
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
