//! Whether a request may be served at all. That is decided once, before any job, and every route that it may mean has a say.

use std::borrow::Cow;
use std::sync::Arc;

use http::Method;
use http_body::Body as _;
use larkwire_runtime::Body;

use crate::head::Head;
use crate::rate_limit::{Arrival, RateLimit};
use crate::refusal::Refusal;
use crate::users::Users;

/// What one route demands of a request.
#[derive(Clone)]
pub(crate) struct Gate {
    pub(crate) requires_key: bool,
    pub(crate) rate_limit: Option<Arc<RateLimit>>,
    /// Whose token a request must have.
    pub(crate) users: Option<Arc<Users>>,
}

/// What a request is, as far as a gate cares.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// A payment, or a query for its status.
    Keyed,
    /// A browser's question whether it may send a request, which never has a token.
    Preflight,
    Plain,
}

impl Kind {
    /// A preflight has these two fields and no body (Fetch Standard, "CORS-preflight fetch"). One that a backend might run
    /// as anything else is not let through as such.
    pub(crate) fn of(head: &Head, body: &Body, is_keyed: bool) -> Self {
        let has = |name| head.values(name).next().is_some();
        if is_keyed {
            Self::Keyed
        } else if head.method == Method::OPTIONS
            && has(b"origin")
            && has(b"access-control-request-method")
            && (body.is_end_stream() || head.length == Some(0))
            && !head.overrides_method()
        {
            Self::Preflight
        } else {
            Self::Plain
        }
    }
}

impl Gate {
    pub(crate) fn is_open(&self) -> bool {
        !self.requires_key && self.rate_limit.is_none() && self.users.is_none()
    }
}

fn requires_key(gates: &[Gate]) -> bool {
    gates.iter().any(|gate| gate.requires_key)
}

/// Counts a request against each rate limit, and refuses it unless all of `gates` let it pass.
pub(crate) fn admit(gates: &[Gate], head: &Head, kind: Kind, arrival: Arrival) -> Result<(), Refusal> {
    if kind != Kind::Keyed && requires_key(gates) && may_mean(head, &["POST", "PATCH"]) {
        return Err(Refusal::NO_KEY);
    }
    for gate in gates {
        let limit = gate.rate_limit.as_ref().filter(|limit| limit.counts_reads() || may_write(head));
        // A limit that needs no user comes first, so that it also bounds the signatures that are checked.
        if let Some(limit) = limit
            && !limit.is_by_user()
        {
            limit.admit(head, None, arrival)?;
        }
        let user = match &gate.users {
            Some(users) if kind != Kind::Preflight => Some(users.identify(head).ok_or(Refusal::BAD_TOKEN)?),
            Some(_) | None => None,
        };
        if let Some(limit) = limit
            && limit.is_by_user()
        {
            limit.admit(head, user, arrival)?;
        }
    }
    Ok(())
}

fn may_write(head: &Head) -> bool {
    !methods(head).all(|method| larkwire_runtime::semantics::is_surely_safe(method.as_bytes()))
}

/// Methods are case-sensitive (RFC 9110 section 9.1), but some backends read `post` as POST.
fn may_mean(head: &Head, names: &[&str]) -> bool {
    methods(head).any(|method| names.iter().any(|name| method.eq_ignore_ascii_case(name)))
}

fn methods(head: &Head) -> impl Iterator<Item = Cow<'_, str>> {
    [head.method.as_str().into()].into_iter().chain(head.method_overrides())
}
