//! Names the code that a payment was forwarded to, and the backends that ran it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::claimant::{self, Claimant};
use crate::hash::short_hash;

/// The handler that a payment goes to, on a route whose backends can be asked about it.
#[derive(Clone, Debug)]
pub struct Handler {
    pub(crate) route: Arc<str>,
    pub(crate) name: u64,
    pub(crate) deployment: Deployment,
}

/// Backends as one machine has them at one time. Equal ones are one service's. Unequal ones may be too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployment(pub(crate) u64);

impl Handler {
    /// `selectors` are whatever a backend chooses its handler by. A route that is renamed has new handlers, since it has
    /// left its bars behind.
    pub fn new<'a>(
        route: &'a str,
        selectors: impl IntoIterator<Item = &'a [u8]>,
        deployment: Deployment,
    ) -> Self {
        let name = short_hash("handler", [route.as_bytes()].into_iter().chain(selectors));
        Self { route: route.into(), name, deployment }
    }
}

/// The only handler of the route with this name.
impl From<&str> for Handler {
    fn from(route: &str) -> Self {
        Self::new(route, [], Deployment::new(route))
    }
}

impl Deployment {
    /// On another machine, or in another container, the same `addresses`, such as a loopback one, may lead to another service.
    pub fn new(addresses: &str) -> Self {
        let machine = Claimant::this_process().machine;
        Self(short_hash("deployment", [&*machine, claimant::network(), addresses].map(str::as_bytes)))
    }
}
