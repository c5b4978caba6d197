//! The priority of a message, and the field that says it (RFC 9218).

use std::borrow::Cow;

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
    pub(crate) const INTERACTIVE: u8 = 2;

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

    /// Its urgency, or RFC 9218's default.
    pub(crate) fn level(self) -> u8 {
        self.urgency.unwrap_or(3)
    }

    /// Whether the message is interactive, if the app said.
    pub fn interactive(self) -> Option<bool> {
        self.urgency.map(|urgency| urgency <= Self::INTERACTIVE)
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
}
