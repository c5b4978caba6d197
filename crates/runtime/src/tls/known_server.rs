//! What a client remembers of a server, along with its ticket.

use std::sync::Arc;

use larkwire_h3::EarlySettings;
use rustls::pki_types::CertificateDer;

/// The server that early data is for. Only those that share its secret can read it.
#[derive(Clone, Debug)]
#[doc(hidden)]
pub struct KnownServer {
    pub settings: EarlySettings,
    pub is_larkwire: bool,
    pub is_portable: bool,
    pub certificates: Arc<[CertificateDer<'static>]>,
}
