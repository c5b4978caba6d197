//! Whether a response may be given to other callers, and for how long. It has no I/O and no clock.

use std::time::{Duration, SystemTime};

use http::header::{
    ACCEPT_ENCODING, AGE, CACHE_CONTROL, CONTENT_ENCODING, DATE, ETAG, EXPIRES, LAST_MODIFIED, SET_COOKIE,
    VARY,
};
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode};
use http_cache_semantics::{CacheOptions, CachePolicy};
use larkwire::safeguard::Safeguard;
use larkwire::semantics;

use super::directives::{Directive, directives, seconds};
use crate::headers;

/// On what terms a response is shared. Only [`Policy::of`] makes one, and nothing is stored without it.
pub(super) struct Policy {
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

impl Policy {
    /// `None` for a response to a GET that is for its own caller alone, or that could never be used again.
    pub(super) fn of(status: StatusCode, fields: &HeaderMap, arrival: Arrival) -> Option<Self> {
        let has = |name| directive(fields, name).is_some();
        let is_shareable = is_marked_shareable(fields) && !is_personal(fields);
        if !is_shareable && Safeguard::Shareable.holds() || semantics::is_stream(fields) {
            return None;
        }
        // `s-maxage` forbids only the stale use that the backend does not allow by name.
        let may_be_stale = !has("no-cache") && !has("must-revalidate") && !has("proxy-revalidate");
        let grace = |name| match directive(fields, name) {
            Some(directive) if may_be_stale => directive.time(),
            _ => Duration::ZERO,
        };
        let policy = Self {
            vary: vary(fields)?,
            initial_age: initial_age(fields, arrival),
            lifetime: lifetime(status, fields, arrival)?,
            stale_while_revalidate: grace("stale-while-revalidate"),
            stale_if_error: grace("stale-if-error"),
        };
        let is_of_use = policy.serves_others()
            || policy.allows(Ground::Error, policy.initial_age)
            || fields.contains_key(ETAG)
            || fields.contains_key(LAST_MODIFIED);
        is_of_use.then_some(policy)
    }

    /// Another edge knew how long the response had been on its way.
    pub(super) fn at_least_as_old_as(self, age: Duration) -> Self {
        Self { initial_age: self.initial_age.max(age), ..self }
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

/// Of a 304's fields, those that other callers may have: all if it is itself marked, and else only those about caching.
pub(super) fn shareable_news(mut news: HeaderMap) -> HeaderMap {
    if !is_marked_shareable(&news) {
        semantics::remove_in_order(&mut news, |name| {
            ![AGE, CACHE_CONTROL, DATE, EXPIRES, VARY].contains(name)
        });
    }
    news
}

/// Whether a response's body has a content coding, such as gzip.
pub(super) fn is_coded(fields: &HeaderMap) -> bool {
    headers::list(fields, CONTENT_ENCODING)
        .any(|coding| !coding.is_empty() && !coding.eq_ignore_ascii_case(b"identity"))
}

/// The time in a field that holds one date.
pub(super) fn date(value: &[u8]) -> Option<SystemTime> {
    httpdate::parse_http_date(str::from_utf8(value).ok()?).ok()
}

fn all_directives(fields: &HeaderMap) -> impl Iterator<Item = Directive<'_>> {
    fields.get_all(CACHE_CONTROL).into_iter().flat_map(|line| directives(line.as_bytes()))
}

/// The first of its name counts (RFC 9111 section 4.2.1).
fn directive<'a>(fields: &'a HeaderMap, name: &str) -> Option<Directive<'a>> {
    all_directives(fields).find(|directive| directive.is(name))
}

/// Any field may hold credentials, so every request counts as one with `authorization` (RFC 9111 section 3.5).
fn is_marked_shareable(fields: &HeaderMap) -> bool {
    all_directives(fields).any(|directive| directive.is("public") || directive.is("s-maxage"))
}

/// Whether any of it is meant for one caller. The words count wherever they stand, so no slip in a field's syntax hides them.
fn is_personal(fields: &HeaderMap) -> bool {
    let says = |name: &str, words: &[&str]| {
        let is_between_words = |&byte: &u8| !byte.is_ascii_alphanumeric() && byte != b'-';
        let mut said =
            fields.get_all(name).into_iter().flat_map(|line| line.as_bytes().split(is_between_words));
        said.any(|said| words.iter().any(|word| said.eq_ignore_ascii_case(word.as_bytes())))
    };
    says("cache-control", &["private", "no-store"])
        // What a backend forbids a CDN (RFC 9213) holds here too. What it allows one may rely on that CDN's purges.
        || says("cdn-cache-control", &["private", "no-store", "no-cache"])
        || says("surrogate-control", &["no-store"])
        || all_directives(fields).any(|directive| directive.is("no-cache") && directive.argument.is_some())
        || fields.contains_key(SET_COOKIE)
        || fields.contains_key("authentication-info")
}

/// `None` if no other request can be shown to match (RFC 9111 section 4.1).
fn vary(fields: &HeaderMap) -> Option<Vec<HeaderName>> {
    let names = headers::list(fields, VARY).filter(|name| !name.is_empty());
    let names = names.map(|name| if name == b"*" { None } else { HeaderName::from_bytes(name).ok() });
    let mut names = names.collect::<Option<Vec<_>>>()?;
    // Some servers compress without saying that they chose to, as nginx does by default.
    if is_coded(fields) && !names.contains(&ACCEPT_ENCODING) {
        names.push(ACCEPT_ENCODING);
    }
    Some(names)
}

/// RFC 9111 section 4.2.3.
fn initial_age(fields: &HeaderMap, arrival: Arrival) -> Duration {
    let made = fields.get(DATE).and_then(|value| date(value.as_bytes()));
    let apparent = made.and_then(|made| arrival.time.duration_since(made).ok()).unwrap_or_default();
    // A date is cut to whole seconds, so a fraction is no sign of age.
    let apparent = Duration::from_secs(apparent.as_secs());
    match headers::list(fields, AGE).next().and_then(seconds) {
        Some(stated) => apparent.max(stated + arrival.delay),
        // It has passed through no cache, so the delay is the time that it took to make.
        None => apparent,
    }
}

/// `None` if a response of this status is never stored (RFC 9111 sections 3 and 4.2.1).
///
/// The library reads only lower-case directives with no quoted commas, and one form of date, so it is given those.
fn lifetime(status: StatusCode, fields: &HeaderMap, arrival: Arrival) -> Option<Duration> {
    let stated = directive(fields, "s-maxage").or_else(|| directive(fields, "max-age"));
    let control = match stated {
        _ if directive(fields, "no-cache").is_some() => "public, no-cache".to_owned(),
        Some(stated) => format!("public, max-age={}", stated.time().as_secs()),
        None => "public".to_owned(),
    };
    let mut response = Response::new(());
    *response.status_mut() = status;
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::try_from(control).expect("it is ASCII"));
    for name in [DATE, EXPIRES, LAST_MODIFIED] {
        if let Some(value) = fields.get(&name) {
            let date = date(value.as_bytes()).map(httpdate::fmt_http_date).unwrap_or_default();
            response.headers_mut().insert(name, date.try_into().expect("it is ASCII"));
        }
    }
    let policy =
        CachePolicy::new_options(&Request::new(()), &response, arrival.time, CacheOptions::default());
    policy.is_storable().then(|| policy.time_to_live(arrival.time))
}
