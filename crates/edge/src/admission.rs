//! Whether a request may be served at all. That is decided once, before any job, and every route that it may mean has a say.

use std::borrow::Cow;
use std::sync::Arc;

use crate::head::Head;
use crate::rate_limit::{Arrival, RateLimit};
use crate::refusal::Refusal;
use crate::users::Users;

/// What one route demands of a request.
#[derive(Clone)]
pub(crate) struct Gate {
    pub(crate) requires_key: bool,
    pub(crate) rate_limit: Option<Arc<RateLimit>>,
    /// Whose token a keyed request must have.
    pub(crate) users: Option<Arc<Users>>,
    /// Whether a read must have one too, since no backend checks the caller of a cached route.
    pub(crate) guards_reads: bool,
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
pub(crate) fn admit(gates: &[Gate], head: &Head, is_keyed: bool, arrival: Arrival) -> Result<(), Refusal> {
    if !is_keyed && requires_key(gates) && may_mean(head, &["POST", "PATCH"]) {
        return Err(Refusal::NO_KEY);
    }
    for gate in gates {
        if let Some(limit) = &gate.rate_limit
            && (limit.counts_reads() || may_write(head))
        {
            limit.admit(head, gate.users.as_deref(), arrival)?;
        }
        // Not OPTIONS, since a browser's preflight has no token.
        if let Some(users) = &gate.users
            && (is_keyed || gate.guards_reads && may_mean(head, &["GET", "HEAD", "QUERY"]))
            && users.identify(head).is_none()
        {
            return Err(Refusal::BAD_TOKEN);
        }
    }
    Ok(())
}

fn may_write(head: &Head) -> bool {
    !methods(head).all(|method| larkwire::semantics::is_surely_safe(method.as_bytes()))
}

/// Methods are case-sensitive (RFC 9110 section 9.1), but some backends read `post` as POST.
fn may_mean(head: &Head, names: &[&str]) -> bool {
    methods(head).any(|method| names.iter().any(|name| method.eq_ignore_ascii_case(name)))
}

fn methods(head: &Head) -> impl Iterator<Item = Cow<'_, str>> {
    [head.method.as_str().into()].into_iter().chain(head.method_overrides())
}
