//! What a request asks of a cache.

use std::time::Duration;

use http::Method;
use tokio::time::Instant;

use super::directives::directives;
use super::terms;
use crate::config::CacheSettings;
use crate::head::Head;

#[derive(Clone, Copy)]
pub(super) struct Wish {
    /// It takes a stored response only if that is younger.
    pub(super) max_age: Duration,
    /// And only if that stays fresh for so long.
    pub(super) min_fresh: Option<Duration>,
    /// And only if the origin was asked for it at this time or later. Only a neighbour says so.
    pub(super) fetched_after: Option<Instant>,
    /// When it came, if it takes a [provisional](super::entry::Entry::provisional) response that was asked for since.
    pub(super) came: Option<Instant>,
    pub(super) extent: Extent,
}

/// How much of a response a request wants.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Extent {
    Whole,
    /// All, unless the client has it already.
    IfChanged,
    /// A part, perhaps on a condition too.
    Range,
}

impl Wish {
    /// For a GET or HEAD with no body. `None` if only a backend can answer it.
    pub(super) fn of(head: &Head, rules: &CacheSettings) -> Option<Self> {
        debug_assert!(matches!(head.method, Method::GET | Method::HEAD));
        if !head.profile.is_read() || head.is_open_ended() {
            return None;
        }
        if head.overrides_method() {
            return None;
        }
        if terms::repeats_ignored(head, rules) {
            return None;
        }
        let mut wish = Self {
            max_age: Duration::MAX,
            min_fresh: None,
            fetched_after: None,
            came: None,
            extent: Extent::Whole,
        };
        for (name, value) in head.fields() {
            match name {
                // RFC 9111 section 4.3.2
                b"if-match" | b"if-unmodified-since" => return None,
                b"if-none-match" | b"if-modified-since" => wish.extent = wish.extent.max(Extent::IfChanged),
                b"range" => wish.extent = Extent::Range,
                b"cache-control" if !rules.cache_ignores_client => wish = wish.directed(value)?,
                _ => {}
            }
        }
        Some(wish)
    }

    /// RFC 9111 section 5.2.1.
    fn directed(mut self, line: &[u8]) -> Option<Self> {
        for directive in directives(line) {
            if directive.is("no-store") {
                return None;
            } else if directive.is("no-cache") {
                self.max_age = Duration::ZERO;
            } else if directive.is("max-age") {
                self.max_age = self.max_age.min(directive.time());
            } else if directive.is("min-fresh") {
                self.min_fresh = self.min_fresh.max(Some(directive.time()));
            }
        }
        Some(self)
    }
}

/// Whether a request's field makes a backend send less than the whole response.
pub(super) fn narrows(name: &[u8]) -> bool {
    matches!(name, b"if-none-match" | b"if-modified-since" | b"if-range" | b"range")
}
