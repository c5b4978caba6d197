//! Whether a response may be given to other callers, and for how long. It has no I/O and no clock.

use std::time::{Duration, SystemTime};

use http::header::ACCEPT_ENCODING;
use http::{HeaderName, StatusCode};
use larkwire_h3::Field;
use larkwire_runtime::safeguard::Safeguard;
use larkwire_runtime::semantics;

use super::directives::{directives, seconds};
use crate::fields::{Fields, date, is_coded};

/// With no stated lifetime, a response is fresh for this part of the time since it last changed (RFC 9111 section 4.2.2).
const HEURISTIC_DIVISOR: u64 = 10;
/// But for no longer than this, or than its route's default lifetime.
const MOST_GUESSED: Duration = Duration::from_secs(24 * 3600);

/// What a route's operator has said of the response to one request.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Terms {
    /// It need not be marked as shareable.
    pub(super) takes_unmarked: bool,
    /// For a success that states none.
    pub(super) default_lifetime: Option<Duration>,
}

/// For how long a response is shared. Only [`Policy::of`] makes one, and nothing is stored without it.
pub(super) struct Policy {
    terms: Terms,
    /// The request's fields that chose it.
    vary: Vec<HeaderName>,
    /// How old it was when it arrived.
    initial_age: Duration,
    lifetime: Duration,
    stale_while_revalidate: Duration,
    stale_if_error: Duration,
}

/// When a response's head came.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub(super) time: SystemTime,
    /// Since its request left.
    pub(super) delay: Duration,
}

/// Why a stored response may be used without asking a backend first.
#[derive(Clone, Copy)]
pub(super) enum Ground {
    Fresh,
    /// RFC 5861 section 3.
    Revalidating,
    /// RFC 5861 section 4.
    Error,
}

/// What a response's `cache-control` says. Of a directive with a time, the first counts (RFC 9111 section 4.2.1).
#[derive(Default)]
struct Control {
    is_public: bool,
    s_maxage: Option<Duration>,
    max_age: Option<Duration>,
    stale_while_revalidate: Option<Duration>,
    stale_if_error: Option<Duration>,
    has_no_cache: bool,
    /// A `no-cache` names some fields.
    withholds_fields: bool,
    must_revalidate: bool,
}

impl Policy {
    /// `None` for a response to a GET that is for its own caller alone, or that could never be used again.
    pub(super) fn of(status: StatusCode, fields: &[Field], arrival: Arrival, terms: Terms) -> Option<Self> {
        let control = Control::read(fields);
        let is_marked = control.marks_shareable() || terms.takes_unmarked;
        let is_shareable = is_marked && !control.withholds_fields && !is_personal(fields);
        let is_stream = fields.first_value("content-type").is_some_and(semantics::is_stream_type);
        if !is_shareable && Safeguard::Shareable.holds() || is_stream || !is_ever_stored(status) {
            return None;
        }
        // `s-maxage` forbids only the stale use that the backend does not allow by name.
        let grace = |stated: Option<Duration>| match stated {
            Some(time) if !control.has_no_cache && !control.must_revalidate => time,
            _ => Duration::ZERO,
        };
        let made = fields.first_value("date").and_then(date).unwrap_or(arrival.time);
        let policy = Self {
            terms,
            vary: vary(fields)?,
            initial_age: initial_age(fields, made, arrival),
            lifetime: match stated_lifetime(&control, fields, made) {
                Some(stated) => stated,
                None => unstated_lifetime(status, &control, fields, made, terms)?,
            },
            stale_while_revalidate: grace(control.stale_while_revalidate),
            stale_if_error: grace(control.stale_if_error),
        };
        let is_of_use = policy.serves_others()
            || policy.allows(Ground::Error, policy.initial_age)
            || status.is_success() && (fields.has("etag") || fields.has("last-modified"));
        is_of_use.then_some(policy)
    }

    /// Another edge knew how long the response had been on its way.
    pub(super) fn at_least_as_old_as(self, age: Duration) -> Self {
        Self { initial_age: self.initial_age.max(age), ..self }
    }

    pub(super) fn terms(&self) -> Terms {
        self.terms
    }

    pub(super) fn vary(&self) -> &[HeaderName] {
        &self.vary
    }

    pub(super) fn age_after(&self, stored_for: Duration) -> Duration {
        self.initial_age + stored_for
    }

    pub(super) fn allows(&self, ground: Ground, age: Duration) -> bool {
        let grace = match ground {
            Ground::Fresh => Duration::ZERO,
            Ground::Revalidating => self.stale_while_revalidate,
            Ground::Error => self.stale_if_error,
        };
        age < self.lifetime + grace || !Safeguard::Lifetime.holds()
    }

    /// Whether those who wait for such a response can have it when it comes.
    pub(super) fn serves_others(&self) -> bool {
        self.allows(Ground::Revalidating, self.initial_age)
    }
}

impl Control {
    fn read(fields: &[Field]) -> Self {
        let mut control = Self::default();
        for directive in fields.values("cache-control").flat_map(directives) {
            if directive.is("public") {
                control.is_public = true;
            } else if directive.is("max-age") {
                control.max_age.get_or_insert(directive.time());
            } else if directive.is("s-maxage") {
                control.s_maxage.get_or_insert(directive.time());
            } else if directive.is("stale-while-revalidate") {
                control.stale_while_revalidate.get_or_insert(directive.time());
            } else if directive.is("stale-if-error") {
                control.stale_if_error.get_or_insert(directive.time());
            } else if directive.is("no-cache") {
                control.has_no_cache = true;
                control.withholds_fields |= directive.argument.is_some();
            } else if directive.is("must-revalidate") || directive.is("proxy-revalidate") {
                control.must_revalidate = true;
            }
        }
        control
    }

    /// Any field may hold credentials, so every request counts as one with `authorization` (RFC 9111 section 3.5).
    fn marks_shareable(&self) -> bool {
        self.is_public || self.s_maxage.is_some()
    }
}

/// Of a 304's fields, those that other callers may have: all if it is itself marked, and else only those about caching.
pub(super) fn shareable_news(news: &[Field], terms: Terms) -> Vec<Field> {
    let is_marked = Control::read(news).marks_shareable() || terms.takes_unmarked;
    let is_about_caching =
        |name: &[u8]| matches!(name, b"age" | b"cache-control" | b"date" | b"expires" | b"vary");
    news.iter().filter(|field| is_marked || is_about_caching(&field.name)).cloned().collect()
}

/// Whether any of it is meant for one caller. The words count wherever they stand, so no slip in a field's syntax hides them.
fn is_personal(fields: &[Field]) -> bool {
    let says = |name: &str, words: &[&str]| {
        let is_between_words = |&byte: &u8| !byte.is_ascii_alphanumeric() && byte != b'-';
        let mut said = fields.values(name).flat_map(|line| line.split(is_between_words));
        said.any(|said| words.iter().any(|word| said.eq_ignore_ascii_case(word.as_bytes())))
    };
    says("cache-control", &["private", "no-store"])
        // What a backend forbids a CDN (RFC 9213) holds here too. What it allows one may rely on that CDN's purges.
        || says("cdn-cache-control", &["private", "no-store", "no-cache"])
        || says("surrogate-control", &["no-store"])
        || fields.has("set-cookie")
        || fields.has("authentication-info")
}

/// `None` if no other request can be shown to match (RFC 9111 section 4.1).
fn vary(fields: &[Field]) -> Option<Vec<HeaderName>> {
    let names = fields.list("vary").filter(|name| !name.is_empty());
    let names = names.map(|name| if name == b"*" { None } else { HeaderName::from_bytes(name).ok() });
    let mut names = names.collect::<Option<Vec<_>>>()?;
    // Some servers compress without saying that they chose to, as nginx does by default.
    if is_coded(fields) && !names.contains(&ACCEPT_ENCODING) {
        names.push(ACCEPT_ENCODING);
    }
    Some(names)
}

/// RFC 9111 section 4.2.3.
fn initial_age(fields: &[Field], made: SystemTime, arrival: Arrival) -> Duration {
    let apparent = arrival.time.duration_since(made).unwrap_or_default();
    // A date is cut to whole seconds, so a fraction is no sign of age.
    let apparent = Duration::from_secs(apparent.as_secs());
    match fields.list("age").next().and_then(seconds) {
        Some(stated) => apparent.max(stated + arrival.delay),
        // It has passed through no cache, so the delay is the time that it took to make.
        None => apparent,
    }
}

/// RFC 9111 section 3. These are the final statuses that the edge understands, less those of a part.
fn is_ever_stored(status: StatusCode) -> bool {
    matches!(status.as_u16(), 200 | 203 | 204 | 300..=303 | 307 | 308 | 404 | 405 | 410 | 414 | 501)
}

/// RFC 9111 section 4.2.1. A date that cannot be read lies in the past (section 5.3).
fn stated_lifetime(control: &Control, fields: &[Field], made: SystemTime) -> Option<Duration> {
    if control.has_no_cache {
        return Some(Duration::ZERO);
    }
    if let Some(stated) = control.s_maxage.or(control.max_age) {
        return Some(stated);
    }
    let expires = fields.first_value("expires")?;
    Some(date(expires).and_then(|expires| expires.duration_since(made).ok()).unwrap_or_default())
}

/// `None` for a temporary redirect that its origin does not call public (RFC 9111 sections 3 and 4.2.2).
fn unstated_lifetime(
    status: StatusCode,
    control: &Control,
    fields: &[Field],
    made: SystemTime,
    terms: Terms,
) -> Option<Duration> {
    if matches!(status.as_u16(), 302 | 303 | 307) && !control.is_public {
        return None;
    }
    if fields.has("pragma") {
        return Some(Duration::ZERO);
    }
    if status.is_success() && terms.default_lifetime.is_some() {
        return terms.default_lifetime;
    }
    let modified = fields.first_value("last-modified").and_then(date);
    let unchanged = modified.and_then(|modified| made.duration_since(modified).ok()).unwrap_or_default();
    let guessed = Duration::from_secs(unchanged.as_secs() / HEURISTIC_DIVISOR);
    Some(guessed.min(terms.default_lifetime.unwrap_or(MOST_GUESSED)))
}
