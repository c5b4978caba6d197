//! What a server's QUIC draws from one secret.

use larkwire_h3::quic::ConnectionIdGenerator;
use larkwire_runtime::tls::Secret;

use super::cid::EdgeIds;
use super::steering::Steering;

pub(super) struct Keys {
    /// A key shared by the fleet would let any edge be tricked into resetting another's connections (RFC 9000 section
    /// 21.11). This one is the edge's alone, and the same after a restart.
    pub(super) reset: [u8; 32],
    pub(super) token: [u8; 32],
    id: [u8; 16],
    edge: u16,
    load_balancer_config: u8,
}

impl Keys {
    /// `name` is the server's own in its fleet.
    pub(super) fn new(secret: &Secret, name: &str, edge_id: Option<u16>, load_balancer_config: u8) -> Self {
        let [high, low, ..] = secret.derive("edge id", name.as_bytes());
        Self {
            reset: secret.derive("stateless reset", name.as_bytes()),
            token: secret.derive("address token", &[]),
            id: secret.load_balancer_key(),
            edge: edge_id.unwrap_or(u16::from_be_bytes([high, low])),
            load_balancer_config,
        }
    }

    pub(super) fn ids(&self, steering: Steering, worker: usize) -> Box<dyn ConnectionIdGenerator> {
        Box::new(EdgeIds::new(&self.id, self.edge, steering, worker).in_config(self.load_balancer_config))
    }
}
