//! The names of headers and cookies: those that belong to the request itself, and how to compare the others.

/// The headers by which clients and backends choose what a request does, or to which part of its target.
pub(super) const OPERATION_HEADERS: [&str; 9] = [
    "content-range",
    "destination",
    "soapaction",
    "upload-offset",
    "x-amz-target",
    "x-http-method",
    "x-http-method-override",
    "x-method-override",
    "x-override-method",
];

/// A name's letters, in lower case.
pub(super) struct Name(String);

impl Name {
    pub(super) fn new(name: &str) -> Self {
        Self(name.replace(|sign: char| !sign.is_ascii_alphabetic(), "").to_ascii_lowercase())
    }

    pub(super) fn has_any(&self, parts: &[&str]) -> bool {
        parts.iter().any(|part| self.0.contains(part))
    }

    pub(super) fn starts_with_any(&self, starts: &[&str]) -> bool {
        starts.iter().any(|start| self.0.starts_with(start))
    }

    pub(super) fn ends_in_any(&self, ends: &[&str]) -> bool {
        ends.iter().any(|end| self.0.ends_with(end))
    }
}

/// A name's runs of letters, in lower case.
pub(super) fn words(name: &str) -> Vec<String> {
    let words = name.split(|sign: char| !sign.is_ascii_alphabetic());
    words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase).collect()
}
