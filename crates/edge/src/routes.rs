//! Picks a request's route by host and path prefix.
//!
//! A path is forwarded as it came, and backends differ in how they read it: some decode escapes, merge
//! slashes, drop `;parameters` or ignore case. So the route is chosen by the loosest reading, and the
//! request is refused unless the strictest reading fits that route too. No backend can then take it
//! for a path under another route's rules.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use http::uri::Authority;

use crate::backend::Pool;
use crate::config::{Config, RouteSettings, host_name};
use crate::metrics::{Metrics, RouteMeter};
use crate::refusal::Refusal;
use crate::users::Users;

/// One worker's own copy of the routes, so that no reference count is shared between cores.
#[derive(Default)]
pub(crate) struct Routes(Vec<Arc<Route>>);

#[repr(align(128))]
pub(crate) struct Route {
    pub(crate) rules: RouteSettings,
    pub(crate) pool: Arc<Pool>,
    pub(crate) users: Option<Arc<Users>>,
    pub(crate) meter: RouteMeter,
}

impl Routes {
    pub(crate) fn new(config: &Config, pools: &BTreeMap<&str, Arc<Pool>>, metrics: &Metrics) -> Self {
        let routes = config.routes.iter().map(|route| {
            let rules = route.settings.clone();
            let host = rules.host.as_ref().map_or("", |host| host.as_str());
            let meter = metrics.route(&format!("{host}{}/", *rules.path));
            Arc::new(Route { rules, pool: pools[&*route.pool].clone(), users: route.users.clone(), meter })
        });
        let mut routes: Vec<_> = routes.collect();
        routes.sort_by_key(|route| (route.rules.host.is_none(), Reverse(route.rules.path.len())));
        Self(routes)
    }

    /// The longest prefix among the routes of this host, or else among those that name no host.
    pub(crate) fn find(&self, authority: &Authority, path: &str) -> Result<&Arc<Route>, Refusal> {
        let host = host_name(authority);
        let route = self.find_loosely(host, path)?;
        let prefix = route.rules.path.as_bytes();
        // Servlet containers drop parameters before they decode, and so with any escaped slash in them.
        let is_certain = whole_segments(path.as_bytes(), prefix.len()) == Some(prefix)
            && (!path.contains(';')
                || Arc::ptr_eq(route, self.find_loosely(host, &without_parameters(path))?));
        is_certain.then_some(route).ok_or(Refusal::BAD_PATH)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.0.iter()
    }

    fn find_loosely(&self, host: &str, path: &str) -> Result<&Arc<Route>, Refusal> {
        let loose = loosest_reading(path).ok_or(Refusal::BAD_PATH)?;
        let fits = |route: &&Arc<Route>| {
            let prefix = route.rules.path.as_bytes();
            route.rules.host.as_ref().is_none_or(|name| name.eq_ignore_ascii_case(host))
                && whole_segments(&loose, prefix.len())
                    .is_some_and(|start| start.eq_ignore_ascii_case(prefix))
        };
        self.0.iter().find(fits).ok_or(Refusal::NO_ROUTE)
    }
}

/// The first `length` bytes of `path`, if a segment ends there.
fn whole_segments(path: &[u8], length: usize) -> Option<&[u8]> {
    let (start, rest) = path.split_at_checked(length)?;
    matches!(rest, [] | [b'/', ..]).then_some(start)
}

fn without_parameters(path: &str) -> String {
    path.split('/').filter_map(|segment| segment.split(';').next()).collect::<Vec<_>>().join("/")
}

/// `None` if any reading has a dot segment, which a client resolves before sending (RFC 3986 section 5.2.4).
fn loosest_reading(path: &str) -> Option<Cow<'_, [u8]>> {
    let unusual = |pair: &[u8]| matches!(pair, [_, b'%' | b'\\' | b';'] | [b'/', b'/' | b'.']);
    if !path.as_bytes().windows(2).any(unusual) {
        return Some(path.as_bytes().into());
    }
    let decoded = Cow::from(percent_encoding::percent_decode_str(path));
    let mut loose = Vec::with_capacity(decoded.len());
    for segment in decoded.split(|byte| b"/\\".contains(byte)) {
        match segment.split(|byte| b";\0".contains(byte)).next().unwrap_or_default().trim_ascii() {
            b"." | b".." => return None,
            b"" => {}
            name => loose.extend(b"/".iter().chain(name)),
        }
    }
    Some(loose.into())
}
