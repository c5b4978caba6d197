//! One address of a pool.

use http::uri::Authority;

use crate::config::{Address, BackendUrl, Place, Scheme};

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Endpoint {
    pub(super) scheme: Scheme,
    pub(super) address: Address,
    /// The name that it was found by, for its certificate and its probes.
    pub(super) authority: Authority,
}

/// An endpoint as a list or DNS gives it.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Listing {
    pub(super) endpoint: Endpoint,
    /// A higher one is used only when the lower ones cannot be (RFC 2782).
    pub(super) priority: u16,
    pub(super) weight: u32,
}

/// What makes two listings one backend.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Identity(Scheme, Address, Option<String>);

impl Endpoint {
    pub(super) fn at(scheme: Scheme, address: Address) -> Self {
        let authority = match &address {
            Address::Tcp(address) => address.to_string().parse().expect("an address is an authority"),
            Address::Unix(_) => Authority::from_static("localhost"),
        };
        Self { scheme, address, authority }
    }

    pub(super) fn host(&self) -> &str {
        self.authority.host().trim_matches(['[', ']'])
    }

    /// With TLS, the name may choose among servers at one address.
    pub(super) fn identity(&self) -> Identity {
        Identity(self.scheme, self.address.clone(), self.scheme.tls.then(|| self.host().to_owned()))
    }

    /// Names it in logs and metrics.
    pub(super) fn url(&self) -> String {
        BackendUrl { scheme: self.scheme, place: Place::At(self.address.clone()) }.to_string()
    }
}

impl From<Endpoint> for Listing {
    fn from(endpoint: Endpoint) -> Self {
        Self { endpoint, priority: 0, weight: 1 }
    }
}
