//! How urgent a message is: said in RFC 9218's terms, or guessed when the app says nothing.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use rustc_hash::FxBuildHasher;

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

/// Spots a burst of sibling requests, such as map tiles, among requests that carry no priority.
#[derive(Debug, Default)]
pub(crate) struct Burst {
    last: Option<(u64, Instant)>,
    length: u32,
}

impl Burst {
    const GAP: Duration = Duration::from_millis(10);
    /// A screen's few API calls start together too, and those are interactive.
    const MIN_LENGTH: u32 = 4;

    /// Records a request, and says whether someone is taken to be waiting for it.
    pub(crate) fn is_interactive(&mut self, now: Instant, path: &[u8], priority: Priority) -> bool {
        priority.interactive().unwrap_or_else(|| !self.continues(now, path))
    }

    /// Whether a request continues a burst under the same first path segment.
    fn continues(&mut self, now: Instant, path: &[u8]) -> bool {
        let family = FxBuildHasher.hash_one(path.split(|&byte| matches!(byte, b'/' | b'?')).nth(1));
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
        let seen: Vec<_> = (0..5).map(|i| burst.continues(now, format!("/tiles/{i}").as_bytes())).collect();
        assert_eq!(seen, [false, false, false, true, true]);
        assert!(!burst.continues(now + Duration::from_secs(1), b"/tiles/9"));
    }
}
