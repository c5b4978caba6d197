//! A simulated edge's QUIC endpoint.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use larkwire::tls::{ClientTls, ServerTls, TicketFolder};
use larkwire_h3::quic::{Endpoint, EndpointOptions, TicketStore, TokenCache};

use super::Tls;
use crate::certificate::Chain;
use crate::workload::SERVER_NAME;

/// A QUIC endpoint, as of the edge. Clones share it, as the connections of one worker do.
#[derive(Clone)]
pub struct Site(pub(super) Rc<RefCell<Endpoint>>);

pub(super) static TLS: LazyLock<Tls> =
    LazyLock::new(|| Tls::new(SERVER_NAME, larkwire::tls::provider(), &[b"h3"]));

/// The settings of the real client and edge, with a chain of 4 kB, tickets and all.
static TRIP_TLS: LazyLock<Result<(ClientTls, ServerTls), anyhow::Error>> = LazyLock::new(|| {
    let chain = Chain::new(&[SERVER_NAME], &rcgen::PKCS_ED25519)?;
    let server = ServerTls::from_pem(chain.certificates.as_bytes(), chain.key.as_bytes())?;
    Ok((ClientTls::from_pem(chain.root.as_bytes())?, server))
});

impl Site {
    /// An edge whose connection IDs and other random choices follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self::with(seed, Some(TLS.server.clone()), None)
    }

    /// The same for whole trips: it has a long chain, resumes sessions and takes early data.
    pub fn for_trips(seed: u64) -> Self {
        Self::with(seed, Some(trip_tls().1.config(&[b"h3"])), None)
    }

    /// A phone's endpoint.
    pub(super) fn of_phone(seed: u64, tokens: Option<TokenCache>) -> Self {
        Self::with(seed, None, tokens)
    }

    fn with(seed: u64, tls: Option<Arc<rustls::ServerConfig>>, token_cache: Option<TokenCache>) -> Self {
        let tickets = tls.is_some().then(|| Arc::new(TicketStore::new(64 << 20, &[])));
        let options =
            EndpointOptions { seed: Some(seed), token_cache, tickets, ..EndpointOptions::default() };
        Self(Rc::new(Endpoint::new(options, tls).expect("the default cipher suites suit QUIC").into()))
    }
}

/// The TLS settings of a new process that talks to [`Site::for_trips`]. Its only tickets are those in `folder`.
pub(super) fn new_process_tls(folder: TicketFolder) -> ClientTls {
    trip_tls().0.fresh_sessions().with_tickets_in(folder)
}

fn trip_tls() -> &'static (ClientTls, ServerTls) {
    TRIP_TLS.as_ref().expect("the lab's own chain is valid")
}
