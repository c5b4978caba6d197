//! `cors` (Fetch Standard, "CORS protocol"). The edge alone speaks for such a route, so a backend's own fields go.

use std::collections::BTreeSet;

use bytes::Bytes;
use http::StatusCode;
use larkwire_h3::Field;
use larkwire_runtime::Body;
use larkwire_server::ResponseHead;

use super::{respond, response};
use crate::config::{CorsSettings, Methods, Origin};
use crate::fields::Fields;
use crate::head::Head;
use crate::outgoing::{Outgoing, Told};
use crate::refusal::Refusal;

/// A page needs these to know what became of a request.
const ALWAYS_EXPOSED: [&str; 3] = ["larkwire-verdict", "larkwire-reason", "retry-after"];
/// The most that Chromium honours.
const MAX_AGE_SECONDS: u64 = 7200;
const PREFLIGHT: &str = "preflight";

pub(super) struct Cors {
    origins: Vec<Origin>,
    is_for_any: bool,
    /// For a response that its page may read.
    grants: Vec<Field>,
    /// How the answer to a preflight begins.
    preflight: Vec<Field>,
    /// With credentials, a browser takes `*` for a name. So each response's own are listed.
    lists_exposed: bool,
    allows_any_method: bool,
    allows_any_header: bool,
}

impl Cors {
    pub(super) fn new(settings: &CorsSettings, own_methods: Option<&Methods>) -> Self {
        fn list<'a>(name: &'static str, items: impl Iterator<Item = &'a str>) -> Field {
            Field::new(name, Vec::from_iter(items).join(", "))
        }
        let exposed = settings.expose.iter().map(|name| name.as_str()).chain(ALWAYS_EXPOSED);
        let mut grants = vec![list("access-control-expose-headers", exposed)];
        if settings.credentials {
            grants.push(Field::new("access-control-allow-credentials", "true"));
        }
        let methods = settings.methods.as_ref().or(own_methods);
        let headers = settings.headers.as_ref().filter(|names| names.iter().all(|name| **name != "*"));
        let max_age = settings.max_age.as_ref().map_or(MAX_AGE_SECONDS, |span| span.as_secs());
        let mut preflight = respond::start_of(StatusCode::NO_CONTENT, PREFLIGHT);
        preflight.push(Field::new("access-control-max-age", max_age.to_string()));
        preflight.extend(methods.map(|it| list("access-control-allow-methods", it.names())));
        preflight
            .extend(headers.map(|it| list("access-control-allow-headers", it.iter().map(|it| it.as_str()))));
        preflight.push(Field::new("vary", "access-control-request-method, access-control-request-headers"));
        Self {
            origins: settings.origins.clone(),
            is_for_any: settings.origins.contains(&Origin::Any),
            grants,
            preflight,
            lists_exposed: settings.credentials && settings.expose.iter().any(|name| **name == "*"),
            allows_any_method: methods.is_none(),
            allows_any_header: headers.is_none(),
        }
    }

    /// A request's `origin`, if its response must name it.
    pub(super) fn origin_to_repeat(&self, origin: &[u8]) -> Option<Bytes> {
        (!self.is_for_any && self.allows(origin)).then(|| Bytes::copy_from_slice(origin))
    }

    /// The browser compares the lists with its request. `*` would cover neither credentials nor `authorization`, so where
    /// anything is allowed the answer repeats the question.
    pub(super) fn preflight(&self, head: &Head) -> Told {
        let asked = head.as_fields();
        if !asked.only("origin").is_some_and(|origin| self.allows(origin)) {
            return Err(Refusal::BAD_ORIGIN);
        }
        let questions = [
            (self.allows_any_method, "access-control-request-method", "access-control-allow-methods"),
            (self.allows_any_header, "access-control-request-headers", "access-control-allow-headers"),
        ];
        let repeats =
            questions.into_iter().filter(|(is_open, ..)| *is_open).flat_map(|(_, question, answer)| {
                asked.values(question).map(move |value| Field::new(answer, Bytes::copy_from_slice(value)))
            });
        Ok(Outgoing::new(respond::head(StatusCode::NO_CONTENT, &self.preflight, repeats), Body::empty()))
    }

    pub(super) fn apply(&self, head: &mut ResponseHead, origin: Option<Bytes>) {
        // No backend's response keeps a `larkwire-reason`.
        let is_preflight = head.status() == StatusCode::NO_CONTENT
            && head.only("larkwire-reason") == Some(PREFLIGHT.as_bytes());
        if !is_preflight {
            response::remove(head, |name| name.starts_with(b"access-control-"));
        }
        // Also with no origin, or a cache further on would give this response to a page that needs one.
        if !self.is_for_any && !head.list("vary").any(|name| name.eq_ignore_ascii_case(b"origin")) {
            head.push(Field::new("vary", "origin"));
        }
        let reader = if self.is_for_any { Some(Bytes::from_static(b"*")) } else { origin };
        if let Some(reader) = reader {
            if self.lists_exposed && !is_preflight {
                let names = head.fields().map(|field| &field.name[..]).filter(|name| !name.starts_with(b":"));
                let names = Vec::from_iter(BTreeSet::from_iter(names)).join(&b", "[..]);
                head.push(Field::new("access-control-expose-headers", names));
            }
            head.push(Field::new("access-control-allow-origin", reader));
            self.grants.iter().for_each(|field| head.push(field.clone()));
        }
    }

    fn allows(&self, origin: &[u8]) -> bool {
        self.origins.iter().any(|allowed| allowed.matches(origin))
    }
}
