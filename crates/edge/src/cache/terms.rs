//! How a route's settings bear on one request: on what terms its response is stored, and which of its query counts.

use std::borrow::Cow;

use larkwire_runtime::safeguard::Safeguard;
use percent_encoding::percent_decode;

use super::policy::Terms;
use crate::config::{CacheSettings, RouteSettings};
use crate::credentials;
use crate::head::Head;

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
pub(super) fn spell(head: &Head, route: &RouteSettings, text: &mut Vec<u8>) {
    let rules = &route.caching;
    let terms = terms(head, rules);
    if terms == Terms::default() && rules.cache_ignores_query.is_empty() {
        return;
    }
    text.push(b'\n');
    let millis = terms.default_lifetime.unwrap_or_default().as_millis();
    text.extend_from_slice(itoa::Buffer::new().format(millis).as_bytes());
    if rules.cache_is_public {
        text.extend_from_slice(b" public");
    } else if terms.takes_unmarked {
        text.extend_from_slice(b" anonymous");
        credentials::spell(route, text);
    }
    for name in &rules.cache_ignores_query {
        text.push(b'&');
        text.extend_from_slice(name.as_bytes());
    }
}

/// `target` without the parameters that are ignored.
pub(super) fn without<'a>(target: &'a [u8], rules: &CacheSettings) -> Cow<'a, [u8]> {
    if rules.cache_ignores_query.is_empty() {
        return target.into();
    }
    let (path, pairs) = split(target);
    let mut target = path.to_vec();
    for pair in pairs.filter(|pair| ignored_place(rules, pair).is_none()) {
        target.push(if target.len() == path.len() { b'?' } else { b'&' });
        target.extend_from_slice(pair);
    }
    target.into()
}

/// The parameters that are ignored, each with its name and as it came.
pub(super) fn ignored_pairs<'a>(head: &'a Head, rules: &CacheSettings) -> impl Iterator<Item = &'a [u8]> {
    let query = if rules.cache_ignores_query.is_empty() { &[] } else { head.target() };
    split(query).1.filter(|pair| ignored_place(rules, pair).is_some())
}

/// An origin reads only so many parameters, so copies of an ignored one can push out one that counts.
pub(super) fn repeats_ignored(head: &Head, rules: &CacheSettings) -> bool {
    let place = |pair| ignored_place(rules, pair);
    let mut pairs = ignored_pairs(head, rules).enumerate().skip(1);
    pairs.any(|(count, pair)| {
        ignored_pairs(head, rules).take(count).any(|earlier| place(earlier) == place(pair))
    })
}

fn split(target: &[u8]) -> (&[u8], impl Iterator<Item = &[u8]>) {
    let mut parts = target.splitn(2, |&byte| byte == b'?');
    (parts.next().unwrap_or_default(), parts.flat_map(|query| query.split(|&byte| byte == b'&')))
}

/// Some backends part a query at semicolons too, so a value with one may hide a parameter that counts.
fn ignored_place(rules: &CacheSettings, pair: &[u8]) -> Option<usize> {
    if pair.contains(&b';') {
        return None;
    }
    let name = pair.split(|&byte| byte == b'=').next()?;
    rules.cache_ignores_query.iter().position(|listed| percent_decode(name).eq(listed.bytes()))
}
