//! Picks a server's certificate by the name that the client asks for.

use std::collections::HashMap;
use std::sync::Arc;

use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use webpki::EndEntityCert;

#[derive(Clone, Debug)]
pub(super) struct Certificates {
    first: Arc<CertifiedKey>,
    pub(super) newest: Arc<CertifiedKey>,
    /// By each of their names in lower case, a wildcard's with its `*.`.
    named: HashMap<String, Vec<Arc<CertifiedKey>>>,
}

impl Certificates {
    pub(super) fn new(first: Arc<CertifiedKey>) -> Self {
        let mut certificates = Self { first: first.clone(), newest: first.clone(), named: HashMap::new() };
        certificates.add(first);
        certificates
    }

    /// A chain comes once for each of its names.
    pub(super) fn chains(&self) -> impl Iterator<Item = &Arc<CertifiedKey>> {
        [&self.first].into_iter().chain(self.named.values().flatten())
    }

    pub(super) fn add(&mut self, certified: Arc<CertifiedKey>) {
        let leaf = certified.cert.first().and_then(|leaf| EndEntityCert::try_from(leaf).ok());
        for name in leaf.iter().flat_map(|leaf| leaf.valid_dns_names()) {
            self.named.entry(name.to_ascii_lowercase()).or_default().push(certified.clone());
        }
        self.newest = certified;
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let name = hello.server_name().map(|name| name.trim_end_matches('.').to_ascii_lowercase());
        let wildcard = name.as_ref().and_then(|name| Some(format!("*.{}", name.split_once('.')?.1)));
        let mut named = name.iter().chain(&wildcard).filter_map(|name| self.named.get(name)).flatten();
        let usable = named.find(|it| it.key.choose_scheme(hello.signature_schemes()).is_some());
        Some(usable.unwrap_or(&self.first).clone())
    }
}
