//! Whether a request may be served at all. That is decided once, before any job, and every route that it may mean has a say.

use std::borrow::Cow;
use std::net::IpAddr;
use std::sync::Arc;

use http::Method;
use http_body::Body as _;
use larkwire_h3::Field;
use larkwire_runtime::Body;
use larkwire_runtime::safeguard::Safeguard;

use crate::config::{Editable, HeaderEdits, Methods, Networks, Secrets, Shared};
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
    pub(crate) secrets: Secrets,
    pub(crate) allow_from: Option<Shared<Networks>>,
    pub(crate) deny_from: Option<Shared<Networks>>,
    pub(crate) methods: Option<Methods>,
    /// Its backends trust the headers that these replace, so no other route may pass on a client's.
    pub(crate) request_headers: Option<Shared<HeaderEdits>>,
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
        !self.requires_key
            && self.rate_limit.is_none()
            && self.users.is_none()
            && !self.goes_by_address()
            && self.methods.is_none()
            && self.request_headers.is_none()
            && self.secrets.api_keys.is_none()
            && self.secrets.passwords.is_none()
    }

    /// Whether it believes a client's address, which must then have been proved.
    pub(crate) fn goes_by_address(&self) -> bool {
        self.allow_from.is_some() || self.deny_from.is_some()
    }

    /// Gives the field that names an API key's owner, if backends are told that.
    fn check_secrets(&self, head: &Head) -> Result<Option<Field>, Refusal> {
        let Secrets { api_keys, passwords } = &self.secrets;
        if passwords.as_ref().is_some_and(|passwords| !passwords.admit(head.as_fields()))
            && Safeguard::Password.holds()
        {
            return Err(Refusal::BAD_PASSWORD);
        }
        match api_keys {
            Some(keys) if Safeguard::ApiKey.holds() => {
                keys.admit(head.as_fields(), &head.uri).cloned().ok_or(Refusal::BAD_API_KEY)
            }
            Some(_) | None => Ok(None),
        }
    }

    fn takes(&self, address: IpAddr) -> bool {
        self.allow_from.as_ref().is_none_or(|allowed| allowed.contains(address))
            && self.deny_from.as_ref().is_none_or(|denied| !denied.contains(address))
    }
}

fn requires_key(gates: &[Gate]) -> bool {
    gates.iter().any(|gate| gate.requires_key)
}

/// The headers that a client may not supply.
pub(crate) fn barred_headers(gates: &[Gate]) -> impl Iterator<Item = &Editable> {
    gates.iter().filter_map(|gate| gate.request_headers.as_deref()).flat_map(HeaderEdits::replaced)
}

/// What a request with these fields should wait for before it is judged, if a gate lacks its token's key.
pub(crate) fn awaited_key(gates: &[Gate], fields: &[Field]) -> Option<impl Future<Output = ()> + use<>> {
    gates.iter().find_map(|gate| gate.users.as_ref()?.awaited_key(fields))
}

/// Counts a request against each rate limit, and refuses it unless all of `gates` let it pass. Gives the fields that
/// tell a backend its verified caller, and notes the user in `head`.
pub(crate) fn admit(
    gates: &[Gate],
    head: &mut Head,
    kind: Kind,
    arrival: Arrival,
) -> Result<Vec<Field>, Refusal> {
    // This comes first, so that a stranger learns nothing and uses up nobody's allowance.
    let address = head.peer.expect("only clients' requests are routed").addr.ip();
    if !gates.iter().all(|gate| gate.takes(address)) {
        return Err(Refusal::BAD_ADDRESS);
    }
    if kind != Kind::Keyed && requires_key(gates) && may_mean(head, &["POST", "PATCH"]) {
        return Err(Refusal::NO_KEY);
    }
    let mut claims: Vec<Field> = Vec::new();
    for gate in gates {
        let limit = gate.rate_limit.as_ref().filter(|limit| limit.counts_reads() || may_write(head));
        // A limit that needs no user comes first, so that it also bounds the signatures that are checked.
        if let Some(limit) = limit
            && !limit.is_by_user()
        {
            limit.admit(head, None, arrival)?;
        }
        let owner = if kind == Kind::Preflight { None } else { gate.check_secrets(head)? };
        let user = match &gate.users {
            Some(users) if kind != Kind::Preflight => Some(users.identify(head.as_fields())?),
            Some(_) | None => None,
        };
        if let Some(limit) = limit
            && limit.is_by_user()
        {
            limit.admit(head, user.as_ref().map(|user| user.hash), arrival)?;
        }
        // The route's own gate is the first, and has the last word.
        head.user = head.user.or(user.as_ref().map(|user| std::array::from_fn(|at| user.hash[at])));
        for field in user.and_then(|user| user.field).into_iter().chain(owner) {
            if claims.iter().all(|claim| claim.name != field.name) {
                claims.push(field);
            }
        }
    }
    Ok(claims)
}

/// Refuses a request unless all of `gates` take its method, and each that a backend may run in its place.
pub(crate) fn check_method(gates: &[Gate], head: &Head) -> Result<(), Refusal> {
    for allowed in gates.iter().filter_map(|gate| gate.methods.as_ref()) {
        let is_allowed = |name: Cow<'_, str>| allowed.has_override(&name);
        let overrides_are_allowed = !head.overrides_method() || head.method_overrides().all(is_allowed);
        if !allowed.has(head.method.as_str().as_bytes()) || !overrides_are_allowed {
            return Err(Refusal::WRONG_METHOD);
        }
    }
    Ok(())
}

/// The `allow` field of that refusal (RFC 9110 section 15.5.6).
pub(crate) fn allowed_methods(gates: &[Gate]) -> Field {
    let lists = || gates.iter().filter_map(|gate| gate.methods.as_ref());
    let names = lists().take(1).flat_map(Methods::names);
    let common = names.filter(|name| lists().all(|list| list.has(name.as_bytes())));
    Field::new("allow", Vec::from_iter(common).join(", "))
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
