//! What the client's own questions to an edge have in common.

use futures_util::future::{BoxFuture, Shared};
use http::Uri;
use http::uri::PathAndQuery;
use parking_lot::Mutex;

use super::server_time::ServerTime;
use crate::Error;

/// A connection's question for the time. It has a task of its own, since the value that raised it may be replaced.
#[derive(Default)]
pub(super) struct TimeQuestion(pub(super) Mutex<Option<Shared<BoxFuture<'static, Answer>>>>);

pub(super) type Answer = Result<Option<ServerTime>, Error>;

/// Where they go. They must not carry the app's path, which may be meant to stay out of header tables.
pub(super) fn root_of(uri: &Uri) -> Uri {
    let mut parts = uri.clone().into_parts();
    parts.path_and_query = Some(PathAndQuery::from_static("/"));
    Uri::from_parts(parts).unwrap_or_default()
}
