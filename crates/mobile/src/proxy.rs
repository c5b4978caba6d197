//! The proxy that a phone is set to use. Only Kotlin and Swift can see it, and it changes with the network.

use std::sync::OnceLock;

use crate::{Cause, RequestError};

static SYSTEM: OnceLock<Box<dyn ProxyLookup>> = OnceLock::new();

/// The platform's proxy settings. The bindings bring their own.
#[uniffi::export(callback_interface)]
pub trait ProxyLookup: Send + Sync {
    /// Whether requests to `origin`, which is `https://HOST[:PORT]`, are meant to go through a proxy.
    fn has_proxy(&self, origin: String) -> bool;
}

/// For the bindings' own use. The first lookup stays.
#[uniffi::export]
pub fn set_proxy_lookup(lookup: Box<dyn ProxyLookup>) {
    _ = SYSTEM.set(lookup);
}

/// A boolean. UniFFI has no hook in a constructor, but has one where a custom type is passed in: `uniffi.toml`
/// calls `set_proxy_lookup` from there, so that no app can forget to.
#[derive(Clone, Copy)]
pub struct BypassProxy(pub bool);

uniffi::custom_newtype!(BypassProxy, bool);

impl BypassProxy {
    /// Refuses a request that would go around the platform's proxy. It calls into the app's language, so it is
    /// not for the network's thread.
    pub(crate) fn check(self, host: &str) -> Result<(), RequestError> {
        if self.0 || !SYSTEM.get().is_some_and(|system| system.has_proxy(format!("https://{host}"))) {
            return Ok(());
        }
        let reason = format!(
            "the system has a proxy for {host}, and Larkwire cannot use one: set bypassProxy to connect directly"
        );
        Err(RequestError::NotProcessed { kind: Cause::Proxy, reason })
    }
}
