//! A simulated edge's QUIC endpoint.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use larkwire_h3::quic::{Endpoint, EndpointOptions};

use super::Tls;
use crate::workload::SERVER_NAME;

/// The edge's QUIC endpoint. Clones share it, as the connections of one worker do.
#[derive(Clone)]
pub struct Site(pub(super) Rc<RefCell<Endpoint>>);

pub(super) static TLS: LazyLock<Tls> =
    LazyLock::new(|| Tls::new(SERVER_NAME, larkwire::tls::provider(), &[b"h3"]));

impl Site {
    /// An edge whose connection IDs and other random choices follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Rc::new(RefCell::new(endpoint(seed, Some(TLS.server.clone())))))
    }
}

pub(super) fn endpoint(seed: u64, tls: Option<Arc<rustls::ServerConfig>>) -> Endpoint {
    let options = EndpointOptions { seed: Some(seed), ..EndpointOptions::default() };
    Endpoint::new(options, tls).expect("the default cipher suites suit QUIC")
}
