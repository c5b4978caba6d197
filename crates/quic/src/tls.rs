//! What QUIC needs of a TLS library (RFC 9001 section 4.1), and rustls in that role.

use std::sync::Arc;

use bytes::Bytes;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::quic::{
    ClientConnection, Connection, DirectionalKeys, KeyChange, Keys, PacketKeySet, Secrets, Space, Version,
};
use rustls::{AlertDescription, ClientConfig, Error, HandshakeType, PeerMisbehaved};

use crate::error::{TransportError, TransportErrorCode as Code};

/// One end of one TLS 1.3 handshake, and of the messages that follow it.
pub trait Session: Send + Sync {
    /// Takes the peer's next bytes, which came under the keys of `space`.
    fn read(&mut self, space: Space, messages: &[u8]) -> Result<(), TransportError>;

    /// Appends what is to be sent under the present keys, and gives the next keys if they are ready.
    fn write(&mut self, messages: &mut Vec<u8>) -> Option<NewKeys>;

    /// Whether the peer's Finished is still to come.
    fn is_handshaking(&self) -> bool;

    /// The peer's transport parameters. A client that offers early data has its ticket's until then.
    fn peer_parameters(&self) -> Option<&[u8]>;

    /// The keys for early data, if a client offers it or a server has accepted it.
    fn early_keys(&self) -> Option<DirectionalKeys>;

    /// Whether a client's early data was accepted. It is known once there are 1-RTT keys.
    fn is_early_data_accepted(&self) -> bool;

    /// The chain that the peer presented, or that of the session which was resumed.
    fn peer_certificates(&self) -> &[CertificateDer<'static>];
}

/// The keys for what is written from now on.
pub enum NewKeys {
    /// Those of Handshake packets.
    Handshake(Keys),
    /// The first 1-RTT keys, and the source of their successors.
    OneRtt(Keys, Box<dyn KeyUpdates>),
}

/// The 1-RTT keys after the present ones (RFC 9001 section 6).
pub trait KeyUpdates: Send + Sync {
    /// The next keys.
    fn next_keys(&self) -> PacketKeySet;

    /// Moves on to those after them.
    fn advance(&mut self);
}

/// What a client needs to begin one handshake.
pub trait Dialer {
    /// The cryptography for Initial packets.
    fn provider(&self) -> &CryptoProvider;

    /// The address token that came with the ticket to be offered.
    fn token(&self) -> Option<Bytes> {
        None
    }

    /// Begins the handshake, with our encoded transport `parameters`.
    fn start(self, name: ServerName<'static>, parameters: Vec<u8>) -> Result<Box<dyn Session>, Error>;
}

impl Dialer for Arc<ClientConfig> {
    fn provider(&self) -> &CryptoProvider {
        self.crypto_provider()
    }

    fn start(self, name: ServerName<'static>, parameters: Vec<u8>) -> Result<Box<dyn Session>, Error> {
        Ok(Box::new(Connection::from(ClientConnection::new(self, Version::V1, name, parameters)?)))
    }
}

impl Session for Connection {
    fn read(&mut self, space: Space, messages: &[u8]) -> Result<(), TransportError> {
        self.read_hs_in_space(messages, space).map_err(|error| {
            let code = match error {
                // RFC 9001 sections 4.4 and 4.6.1.
                Error::InappropriateHandshakeMessage {
                    got_type: HandshakeType::CertificateRequest, ..
                }
                | Error::PeerMisbehaved(PeerMisbehaved::InvalidMaxEarlyDataSize) => Code::PROTOCOL_VIOLATION,
                _ => Code::tls_alert(self.alert().unwrap_or(AlertDescription::HandshakeFailure)),
            };
            code.because(error.to_string())
        })
    }

    fn write(&mut self, messages: &mut Vec<u8>) -> Option<NewKeys> {
        Some(match self.write_hs(messages)? {
            KeyChange::Handshake { keys } => NewKeys::Handshake(keys),
            KeyChange::OneRtt { keys, next } => NewKeys::OneRtt(keys, Box::new(next)),
        })
    }

    fn is_handshaking(&self) -> bool {
        (**self).is_handshaking()
    }

    fn peer_parameters(&self) -> Option<&[u8]> {
        self.quic_transport_parameters()
    }

    fn early_keys(&self) -> Option<DirectionalKeys> {
        self.zero_rtt_keys()
    }

    fn is_early_data_accepted(&self) -> bool {
        matches!(self, Self::Client(client) if client.is_early_data_accepted())
    }

    fn peer_certificates(&self) -> &[CertificateDer<'static>] {
        (**self).peer_certificates().unwrap_or_default()
    }
}

impl KeyUpdates for Secrets {
    fn next_keys(&self) -> PacketKeySet {
        self.clone().next_packet_keys()
    }

    fn advance(&mut self) {
        self.next_packet_keys();
    }
}

/// The error with which a handshake ends in `alert` (RFC 9001 section 4.8).
pub fn failure(alert: AlertDescription, reason: String) -> TransportError {
    Code::tls_alert(alert).because(reason)
}
