//! The TLS of one QUIC connection, before it begins.

use std::sync::Arc;

use bytes::Bytes;
use larkwire_h3::quic::tls::{Dialer, Session};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, Error};

use super::Resumption;

/// See [`ClientTls::dial`](super::ClientTls::dial).
#[doc(hidden)]
pub struct Dial {
    pub(super) config: Arc<ClientConfig>,
    pub(super) resumption: Option<Arc<Resumption>>,
}

impl Dialer for Dial {
    fn provider(&self) -> &CryptoProvider {
        self.config.crypto_provider()
    }

    fn token(&self) -> Option<Bytes> {
        self.resumption.as_ref()?.token.clone()
    }

    fn start(self, name: ServerName<'static>, parameters: Vec<u8>) -> Result<Box<dyn Session>, Error> {
        #[cfg(feature = "saved-tickets")]
        if let Some(resumption) = &self.resumption
            && let Some(keeper) = &resumption.sessions.keeper
        {
            use super::resumption::Ticket;

            let ticket = match resumption.take_chosen() {
                Some(Ticket::Saved(ticket)) => Some(ticket),
                Some(Ticket::Rustls(_)) | None => None,
            };
            let own = resumption.clone();
            return Ok(Box::new(super::saved::Handshake::start(
                keeper,
                name,
                &parameters,
                ticket,
                self.config.enable_early_data,
                self.config.key_log.clone(),
                Box::new(move |ticket, admits_early_data| {
                    own.insert(Ticket::Saved(ticket), admits_early_data)
                }),
            )?));
        }
        self.config.start(name, parameters)
    }
}
