//! `rewrite_redirects`.

use bytes::Bytes;
use http::Uri;
use larkwire_server::ResponseHead;

use super::values::stay_on_host;
use crate::config::RouteSettings;
use crate::fields::Fields;
use crate::paths;

pub(super) struct Redirects {
    public_prefix: String,
    backend_prefix: String,
    backend_ports: Vec<u16>,
}

impl Redirects {
    pub(super) fn new(rules: &RouteSettings, backend_ports: Vec<u16>) -> Option<Self> {
        let prefix = rules.steps.rewrite_prefix.as_ref().filter(|_| rules.steps.rewrite_redirects)?;
        Some(Self { public_prefix: rules.path.0.clone(), backend_prefix: prefix.0.clone(), backend_ports })
    }

    pub(super) fn apply(&self, head: &mut ResponseHead, request: &Uri) {
        let Some(location) = head.only("location").and_then(|it| self.public(it, request)) else { return };
        head.edit().iter_mut().find(|field| field.name == "location").expect("it has one").value = location;
    }

    /// `None` unless `location` leads below the backend's prefix, on the request's site or on none.
    fn public(&self, location: &[u8], request: &Uri) -> Option<Bytes> {
        let target = match location {
            [b'/', b'/' | b'\\', ..] => return None,
            [b'/', ..] => location,
            _ => {
                let rest =
                    location.strip_prefix(b"https://").or_else(|| location.strip_prefix(b"http://"))?;
                let (site, target) = rest.split_at(rest.iter().position(|&byte| byte == b'/')?);
                let site = http::uri::Authority::try_from(site).ok()?;
                // A backend may name the port that it listens on. Without TLS that may be any, as in a container.
                let is_own_port = location.starts_with(b"http://")
                    || site.port_u16().is_none_or(|port| {
                        port == request.port_u16().unwrap_or(443) || self.backend_ports.contains(&port)
                    });
                (is_own_port && site.host().eq_ignore_ascii_case(request.host()?)).then_some(target)?
            }
        };
        let (target, fragment) = target.split_at(memchr::memchr(b'#', target).unwrap_or(target.len()));
        if !paths::has_prefix(target, &self.backend_prefix, b"/?", <[u8]>::eq) {
            return None;
        }
        let mut public = paths::rewrite(target, self.backend_prefix.len(), &self.public_prefix);
        public.extend_from_slice(fragment);
        Some(stay_on_host(public.into()))
    }
}
