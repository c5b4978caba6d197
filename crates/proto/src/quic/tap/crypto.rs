//! Wraps noq's TLS session, to show the sender each 1-RTT packet in the clear.

use std::any::Any;
use std::sync::Arc;

use bytes::BytesMut;
use noq_proto::crypto::{
    ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig,
    Session, UnsupportedVersion,
};
use noq_proto::transport_parameters::TransportParameters;
use noq_proto::{ConnectError, ConnectionId, PathId, Side, TransportError};

use super::Tap;
use crate::quic::wire::{PeerParams, is_short_header, with_datagrams};

/// A TLS configuration, session or key, with one connection's tap on it.
pub(in crate::quic) struct Tapped<T> {
    inner: T,
    tap: Tap,
}

impl Tap {
    pub(in crate::quic) fn wrap<T>(&self, inner: T) -> Tapped<T> {
        Tapped { inner, tap: self.clone() }
    }

    fn wrap_keys(&self, keys: KeyPair<Box<dyn PacketKey>>) -> KeyPair<Box<dyn PacketKey>> {
        KeyPair { local: Box::new(self.wrap(keys.local)), remote: Box::new(self.wrap(keys.remote)) }
    }
}

impl<T: ClientConfig> ClientConfig for Tapped<T> {
    fn start_session(
        &self,
        version: u32,
        server_name: &str,
        params: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(Box::new(self.tap.wrap(self.inner.start_session(version, server_name, params)?)))
    }
}

impl ServerConfig for Tapped<Arc<dyn ServerConfig>> {
    fn initial_keys(&self, version: u32, dst_cid: ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.inner.initial_keys(version, dst_cid)
    }

    fn retry_tag(&self, version: u32, orig_dst_cid: ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.inner.retry_tag(version, orig_dst_cid, packet)
    }

    fn start_session(&self, version: u32, params: &TransportParameters) -> Box<dyn Session> {
        Box::new(self.tap.wrap(self.inner.start_session(version, params)))
    }
}

impl Session for Tapped<Box<dyn Session>> {
    fn read_handshake(&mut self, buf: &[u8]) -> Result<bool, TransportError> {
        let result = self.inner.read_handshake(buf);
        self.tap.lock().established = !self.inner.is_handshaking();
        result
    }

    fn write_handshake(&mut self, buf: &mut Vec<u8>) -> Option<Keys> {
        let Keys { header, packet } = self.inner.write_handshake(buf)?;
        Some(Keys { header, packet: self.tap.wrap_keys(packet) })
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.inner.next_1rtt_keys().map(|keys| self.tap.wrap_keys(keys))
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let Some(params) = self.inner.transport_parameters()? else { return Ok(None) };
        let mut sender = self.tap.lock();
        sender.on_peer_params(PeerParams::new(&params));
        Ok(Some(with_datagrams(&params, sender.side)?))
    }

    /// There is no 0-RTT, whatever the TLS configuration says: it can be replayed.
    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.inner.early_data_accepted()
    }

    fn initial_keys(&self, dst_cid: ConnectionId, side: Side) -> Keys {
        self.inner.initial_keys(dst_cid, side)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.inner.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.inner.peer_identity()
    }

    fn is_handshaking(&self) -> bool {
        self.inner.is_handshaking()
    }

    fn is_valid_retry(&self, orig_dst_cid: ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.inner.is_valid_retry(orig_dst_cid, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.inner.export_keying_material(output, label, context)
    }
}

impl PacketKey for Tapped<Box<dyn PacketKey>> {
    fn encrypt(&self, path: PathId, number: u64, packet: &mut [u8], header_len: usize) {
        if is_short_header(packet) {
            let (size, end) = (packet.len(), packet.len() - self.tag_len());
            self.tap.lock().on_sealing(number, size, &mut packet[header_len..end]);
        }
        self.inner.encrypt(path, number, packet, header_len);
    }

    fn decrypt(
        &self,
        path: PathId,
        number: u64,
        header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        self.inner.decrypt(path, number, header, payload)?;
        let mut sender = self.tap.lock();
        if !is_short_header(header) {
            sender.on_handshake_packet();
        } else if !sender.on_opened(number, payload) {
            return Err(CryptoError);
        }
        Ok(())
    }

    fn tag_len(&self) -> usize {
        self.inner.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.inner.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.inner.integrity_limit()
    }
}
