//! How a route's settings bear on one request: on what terms its response is stored, and which of its query counts.

use std::borrow::Cow;

use larkwire_runtime::safeguard::Safeguard;
use percent_encoding::percent_decode;

use super::policy::Terms;
use crate::config::CacheSettings;
use crate::head::Head;

/// A shorter value may stand in a response by chance, and is no secret.
const LEAST_SECRET_BYTES: usize = 8;

pub(super) fn terms(head: &Head, rules: &CacheSettings) -> Terms {
    let default_lifetime = rules.cache_default_ttl.as_deref().copied();
    let is_anonymous = !head.has_credentials || !Safeguard::Credentials.holds();
    Terms {
        takes_unmarked: rules.cache_is_public || default_lifetime.is_some() && is_anonymous,
        default_lifetime,
    }
}

/// Ends a key, so that a response is found only on the terms that stored it. A request with credentials is then never
/// given what was stored for those with none, and a reload that withdraws a statement takes effect at once.
///
/// It is empty for a route with none of these settings.
pub(super) fn spell(head: &Head, rules: &CacheSettings, text: &mut Vec<u8>) {
    let terms = terms(head, rules);
    if terms == Terms::default() && rules.cache_ignores_query.is_empty() {
        return;
    }
    text.extend_from_slice(if terms.takes_unmarked { b"\nany " } else { b"\nmarked " });
    let millis = terms.default_lifetime.unwrap_or_default().as_millis();
    text.extend_from_slice(itoa::Buffer::new().format(millis).as_bytes());
    for name in &rules.cache_ignores_query {
        text.push(b'&');
        text.extend_from_slice(name.as_bytes());
    }
}

/// The request's target without the parameters that are ignored.
pub(super) fn target<'a>(head: &'a Head, rules: &CacheSettings) -> Cow<'a, [u8]> {
    if rules.cache_ignores_query.is_empty() {
        return head.target().into();
    }
    let (path, pairs) = split(head.target());
    let mut target = path.to_vec();
    for pair in pairs.filter(|pair| ignored_value(pair, rules).is_none()) {
        target.push(if target.len() == path.len() { b'?' } else { b'&' });
        target.extend_from_slice(pair);
    }
    target.into()
}

/// The values of those that are ignored and long enough to be one caller's, as they came and decoded.
pub(super) fn secrets<'a>(head: &'a Head, rules: &CacheSettings) -> impl Iterator<Item = Cow<'a, [u8]>> {
    let query = if rules.cache_ignores_query.is_empty() { &[] } else { head.target() };
    split(query)
        .1
        .filter_map(|pair| ignored_value(pair, rules))
        .flat_map(|it| [it.into(), percent_decode(it).into()])
        .filter(|it: &Cow<'_, [u8]>| it.len() >= LEAST_SECRET_BYTES)
}

fn split(target: &[u8]) -> (&[u8], impl Iterator<Item = &[u8]>) {
    let mut parts = target.splitn(2, |&byte| byte == b'?');
    (parts.next().unwrap_or_default(), parts.flat_map(|query| query.split(|&byte| byte == b'&')))
}

/// Some backends part a query at semicolons too, so a value with one may hide a parameter that counts.
fn ignored_value<'a>(pair: &'a [u8], rules: &CacheSettings) -> Option<&'a [u8]> {
    let mut parts = pair.splitn(2, |&byte| byte == b'=');
    let name = parts.next()?;
    let is_listed = rules.cache_ignores_query.iter().any(|listed| percent_decode(name).eq(listed.bytes()));
    (is_listed && !pair.contains(&b';')).then(|| parts.next().unwrap_or_default())
}
