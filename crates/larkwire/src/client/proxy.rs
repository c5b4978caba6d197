//! The proxy that the environment asks for. The client cannot use one, and does not go around one unasked.

use std::env;

use hyper_util::client::proxy::matcher::Matcher;

use super::host::Host;

pub(super) struct Proxy {
    variable: &'static str,
    hosts: Matcher,
}

/// The environment names a proxy for a host that the client would have dialled.
#[derive(Debug, thiserror::Error)]
#[error(
    "{variable} names a proxy for {host}, and Larkwire cannot use one: to connect directly, add the host to \
     NO_PROXY or set `bypass_proxy`"
)]
pub struct ProxyRefused {
    variable: &'static str,
    host: String,
}

impl Proxy {
    pub(super) fn from_env() -> Option<Self> {
        let is_set = |name: &&str| env::var_os(name).is_some_and(|value| !value.is_empty());
        let variable = ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"].into_iter().find(is_set)?;
        let exempt = ["no_proxy", "NO_PROXY"].map(|name| env::var(name).unwrap_or_default()).join(",");
        // The proxy's own address is left unread, since the matcher would skip one that it cannot parse.
        let hosts = Matcher::builder().https("http://proxy").no(exempt).build_lossy();
        Some(Self { variable, hosts })
    }

    pub(super) fn check(&self, host: &Host) -> Result<(), ProxyRefused> {
        match format!("https://{host}/").parse() {
            Ok(uri) if self.hosts.intercept(&uri).is_none() => Ok(()),
            _ => Err(ProxyRefused { variable: self.variable, host: host.to_string() }),
        }
    }
}
