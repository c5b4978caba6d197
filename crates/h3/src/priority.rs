//! How urgent a message is: said in RFC 9218's terms, or guessed when the app says nothing.

use std::borrow::Cow;
use std::hash::{Hash, Hasher};
use std::time::{Duration, Instant};

use rustc_hash::FxHasher;

/// The priority of a response (RFC 9218 section 4).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Priority {
    /// From 0, the most urgent, to 7. Without one, small messages go ahead of large ones.
    pub urgency: Option<u8>,
    /// Whether part of the response is useful, so that it should share the link with its equals.
    pub incremental: bool,
}

impl Priority {
    /// The least urgent level at which someone is taken to be waiting for the answer.
    const INTERACTIVE: u8 = 2;

    /// Reads the value of a `priority` field.
    pub fn parse(field: &[u8]) -> Self {
        Self::default().merge(field)
    }

    /// Reads a message's `priority` field, whose lines are parsed as one (RFC 8941 section 4.2).
    pub fn from_lines<'a>(lines: impl IntoIterator<Item = &'a (impl AsRef<[u8]> + 'a)>) -> Self {
        let mut lines = lines.into_iter().map(AsRef::as_ref);
        let Some(mut field) = lines.next().map(Cow::Borrowed) else { return Self::default() };
        for line in lines {
            field.to_mut().extend(b",".iter().chain(line));
        }
        Self::parse(&field)
    }

    /// Applies the parameters that a `priority` field names, and keeps the rest.
    ///
    /// A field that does not parse, and a parameter that is out of range, are ignored (sections 4 and 5).
    pub(crate) fn merge(mut self, field: &[u8]) -> Self {
        // Nearly every field is one of these, and the parser would allocate a dictionary for it.
        if let [b'u', b'=', digit @ b'0'..=b'7', rest @ ..] = field
            && matches!(rest, b"" | b", i" | b",i")
        {
            return Self { urgency: Some(digit - b'0'), incremental: self.incremental || !rest.is_empty() };
        }
        let Ok(members) = sfv::Parser::new(field).parse::<sfv::Dictionary>() else { return self };
        let item = |key: &str| match members.get(key)? {
            sfv::ListEntry::Item(item) => Some(&item.bare_item),
            sfv::ListEntry::InnerList(_) => None,
        };
        let urgency = item("u").and_then(|item| u8::try_from(item.as_integer()?).ok()).filter(|&u| u <= 7);
        self.urgency = urgency.or(self.urgency);
        self.incremental = item("i").and_then(|item| item.as_boolean()).unwrap_or(self.incremental);
        self
    }

    /// The value of a `priority` field or a PRIORITY_UPDATE frame.
    pub(crate) fn to_field(self) -> String {
        let urgency = self.urgency.map(|urgency| format!("u={}", urgency.min(7)));
        urgency.into_iter().chain(self.incremental.then(|| "i".to_owned())).collect::<Vec<_>>().join(",")
    }

    /// Whether the message is interactive, if the app said.
    pub fn interactive(self) -> Option<bool> {
        self.urgency.map(|urgency| urgency <= Self::INTERACTIVE)
    }
}

/// What sibling requests, such as map tiles, have in common: their method, and their path but for the segments
/// that look like an ID or a file's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Family(u32);

impl Family {
    const CROWD: usize = 8;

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
    /// A few among a flood of others are no crowd.
    pub(crate) fn is_crowd(self, open: impl Iterator<Item = Self>) -> bool {
        let (own, all) = open.fold((0, 0), |(own, all), family| (own + usize::from(family == self), all + 1));
        own >= Self::CROWD.max(all / Self::CROWD)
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

    fn parse(field: &str) -> (Option<u8>, bool) {
        let priority = Priority::parse(field.as_bytes());
        (priority.urgency, priority.incremental)
    }

    #[test]
    fn fields_are_read_as_structured_dictionaries() {
        assert_eq!(parse("u=1"), (Some(1), false));
        assert_eq!(parse("u=7, i"), (Some(7), true));
        assert_eq!(parse("i, u=5"), (Some(5), true));
        assert_eq!(parse("x=\"u=0, i\", u=6, i=?0"), (Some(6), false));
    }

    #[test]
    fn bad_values_are_ignored() {
        for field in ["u=8", "u=-1", "u=\"1\"", "u=1,,", "i=1", ""] {
            assert_eq!(parse(field), (None, false), "{field}");
        }
    }

    #[test]
    fn a_burst_needs_several_siblings_close_together() {
        let (mut burst, now) = (Burst::default(), Instant::now());
        let mut includes = |at, n| burst.includes(at, Family::of(b"GET", format!("/tiles/{n}").as_bytes()));
        let seen: Vec<_> = (0..5).map(|n| includes(now, n)).collect();
        assert_eq!(seen, [false, false, false, true, true]);
        assert!(!includes(now + Duration::from_secs(1), 9));
    }

    #[test]
    fn requests_that_come_singly_are_a_burst_once_many_are_open() {
        let (tile, ride) = (Family::of(b"GET", b"/tiles/1"), Family::of(b"GET", b"/rides/1"));
        let includes = |family: Family, open| family.is_crowd(vec![tile; open].into_iter());
        assert_eq!([includes(tile, 7), includes(tile, 8), includes(ride, 8)], [false, true, false]);
    }

    #[test]
    fn tiles_are_one_family_and_the_rides_beside_them_another() {
        for (path, sibling, other) in [
            ("/api/v1/tiles/16/3/4.mvt", "/api/v1/tiles/15/9/9.mvt", "/api/v1/rides/a7/b/c"),
            ("/app/tiles/16/3/4.mvt", "/app/tiles/15/9/9.mvt", "/app/rides/a7?from=/1/2"),
            ("/app/packs/1/data", "/app/packs/2/data", "/app/rides/7/position"),
            ("/static/app.js", "/static/app.css", "/static/config"),
            ("/img/a7f/thumb", "/img/c01/thumb", "/rides/a7/eta"),
            ("/tile?x=1", "/tile?x=2/3", "/ride"),
        ] {
            let [path, sibling, other] =
                [path, sibling, other].map(|path| Family::of(b"GET", path.as_bytes()));
            assert!(path == sibling && path != other);
        }
        assert_ne!(Family::of(b"GET", b"/rides/7"), Family::of(b"PUT", b"/rides/7"));
    }
}
