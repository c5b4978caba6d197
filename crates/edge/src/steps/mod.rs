//! What a route does to the requests that it has admitted, and to all of its answers. `docs/reference/gateway.md` has the order.
//!
//! Each step is a plain function of a head, so every protocol shares it. A request's steps run once, on the head that its
//! retries, hedges and cache fetches are all made from. A response's steps run last, so no store holds their work.

mod cors;
mod files;
mod redirects;
mod request;
mod respond;
mod response;
mod values;

use std::net::IpAddr;

use bytes::Bytes;
use http::Uri;
use larkwire_h3::Field;
use larkwire_runtime::safeguard::Safeguard;
use larkwire_server::{RequestHead, ResponseHead};

use self::cors::Cors;
use self::files::Files;
use self::redirects::Redirects;
use self::request::RequestEdits;
use self::respond::Respond;
use self::response::ResponseEdits;
use self::values::Facts;
use crate::config::{Config, Editable, RouteConfig};
use crate::fields::Fields;
use crate::head::Head;
use crate::headers::may_be_read_as;
use crate::outgoing::{Outgoing, Told};
use crate::paths;
use crate::refusal::Refusal;

/// One route's steps, ready to run. Each worker has its own, so no value's reference count is shared between cores.
pub(crate) struct Steps {
    prefix_bytes: usize,
    new_prefix: Option<String>,
    /// The headers in which any route tells its backends the caller. They may share a backend with this one.
    claim_headers: Vec<Editable>,
    cors: Option<Cors>,
    respond: Option<Respond>,
    files: Option<Files>,
    request: Option<RequestEdits>,
    response: Option<ResponseEdits>,
    redirects: Option<Redirects>,
}

/// What a response's steps need of its request, which is gone by then.
#[derive(Default)]
pub(crate) struct Echo {
    /// Present if it is one that may read the response.
    origin: Option<Bytes>,
    /// The response's values that have variables, in order.
    values: Vec<Bytes>,
    /// Present if redirects are rewritten.
    uri: Option<Uri>,
}

/// Who made a response.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Maker {
    /// The fields of a refusal tell its client what to do next, so they stay.
    Refusal,
    Other,
}

impl Steps {
    /// `None` if there is nothing to do.
    pub(crate) fn new(config: &Config, route: &RouteConfig, claim_headers: &[Editable]) -> Option<Self> {
        let rules = &route.settings;
        let settings = &rules.steps;
        let steps = Self {
            prefix_bytes: rules.exact_path.as_deref().unwrap_or(&rules.path).len(),
            new_prefix: settings.rewrite_prefix.as_deref().cloned(),
            claim_headers: claim_headers.into(),
            cors: settings.cors.as_ref().map(|cors| Cors::new(cors, settings.methods.as_ref())),
            respond: settings.respond.as_deref().map(Respond::new),
            files: route.files.clone().map(Files::new),
            request: settings.request_headers.as_deref().map(RequestEdits::new),
            response: settings.response_headers.as_deref().map(ResponseEdits::new),
            redirects: Redirects::new(rules, config.backend_ports(route)),
        };
        let changes_requests =
            steps.new_prefix.is_some() || steps.request.is_some() || !claim_headers.is_empty();
        let changes_responses = steps.cors.is_some() || settings.answers() || steps.response.is_some();
        (changes_requests || changes_responses).then_some(steps)
    }

    /// The answer to a browser's preflight, if the route has `cors`.
    pub(crate) fn preflight(&self, head: &Head) -> Option<Told> {
        self.cors.as_ref().map(|cors| cors.preflight(head))
    }

    /// The route's own answer, if it has one.
    pub(crate) fn respond(&self, head: &Head) -> Option<Outgoing> {
        self.respond.as_ref().map(|respond| respond.answer(&self.facts(head)))
    }

    /// The answer to a read, if the route has `files`.
    pub(crate) fn file(&self, head: &mut Head) -> Option<Told> {
        let files = self.files.as_ref()?;
        let uri = head.uri.clone();
        Some(files.answer(head, &uri.path()[self.prefix_bytes..]))
    }

    /// Makes `head` what a backend gets. `claims` are the verified ones. A payment's identity has been read by now.
    pub(crate) fn forward(&self, head: &mut Head, claims: Vec<Field>) -> Result<(), Refusal> {
        if !self.claim_headers.is_empty() && Safeguard::ForgedClaim.holds() {
            head.remove(|name| is_among(name, &self.claim_headers));
        }
        claims.into_iter().for_each(|claim| head.push(claim));
        if let Some(edits) = &self.request {
            edits.apply(head, self.prefix_bytes);
        }
        if let Some(prefix) = &self.new_prefix {
            head.rewrite_target(|target| paths::rewrite(target, self.prefix_bytes, prefix))?;
        }
        Ok(())
    }

    /// Gives a question of the edge's own the headers that the route's backends expect.
    pub(crate) fn ask(&self, head: &mut Head) {
        if let Some(edits) = &self.request {
            edits.apply_constants(head);
        }
    }

    pub(crate) fn claim_headers(&self) -> &[Editable] {
        &self.claim_headers
    }

    /// To be called before anything can refuse `request`.
    pub(crate) fn echo(&self, request: &RequestHead, client: IpAddr) -> Option<Box<Echo>> {
        let facts = Facts {
            uri: &request.uri,
            fields: &request.fields,
            client: Some(client),
            prefix_bytes: self.prefix_bytes,
        };
        let echo = Echo {
            origin: self.cors.as_ref().and_then(|cors| cors.origin_to_repeat(request.fields.only("origin")?)),
            values: self.response.as_ref().map(|edits| edits.values(&facts)).unwrap_or_default(),
            uri: self.redirects.as_ref().map(|_| request.uri.clone()),
        };
        (echo.origin.is_some() || !echo.values.is_empty() || echo.uri.is_some()).then(|| Box::new(echo))
    }

    pub(crate) fn finish(&self, head: &mut ResponseHead, echo: Option<Box<Echo>>, maker: Maker) {
        let Echo { origin, values, uri } = echo.map(|echo| *echo).unwrap_or_default();
        if let (Some(redirects), Some(uri)) = (&self.redirects, uri) {
            redirects.apply(head, &uri);
        }
        if let Some(edits) = &self.response {
            edits.apply(head, values, maker);
        }
        if let Some(cors) = &self.cors {
            cors.apply(head, origin);
        }
    }

    fn facts<'a>(&self, head: &'a Head) -> Facts<'a> {
        Facts::of(head, self.prefix_bytes)
    }
}

/// Whether a backend may take `name` for one of `names`.
pub(crate) fn is_among<'a>(name: &[u8], names: impl IntoIterator<Item = &'a Editable>) -> bool {
    names.into_iter().any(|other| may_be_read_as(name, other.as_str()))
}
