//! Escapes request targets on their way into hyper and h2, which refuse any that [`http::Uri`] cannot hold.
//!
//! The target as it came travels beside the escaped one in a field, which [`restore`] takes out again.

mod http1;

use http::uri::PathAndQuery;
use http::{HeaderName, Request};

pub(super) use self::http1::{Answering, Http1, MAX_FIELDS, Position};
use crate::target::{self, RawTarget};
use larkwire_runtime::http2::credit::Credit;
use larkwire_runtime::http2::sections::{Observer, Sections};
use larkwire_runtime::semantics;

const RAW_TARGET: &str = "larkwire-target";

pub(super) fn http2<O: Observer>(section_limit: usize, observer: O, credit: Credit) -> Sections<O> {
    Sections::from_client(section_limit, observer, credit, (RAW_TARGET, target::escape))
}

/// Gives a request its [`RawTarget`]. A client may send the field itself, so it counts only if it fits the URI.
pub(super) fn restore<B>(request: &mut Request<B>) {
    let field = HeaderName::from_static(RAW_TARGET);
    let Some(raw) = request.headers().get(&field).cloned() else { return };
    semantics::remove_in_order(request.headers_mut(), |name| name == field);
    let escaped = request.uri().path_and_query().map(PathAndQuery::as_str);
    if target::escape(raw.as_bytes()).is_some_and(|it| Some(&*it) == escaped) {
        request.extensions_mut().insert(RawTarget(raw.as_bytes().to_vec().into()));
    }
}

#[cfg(test)]
mod tests;
