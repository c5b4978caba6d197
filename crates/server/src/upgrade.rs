//! A switch of protocols on an HTTP/1.1 connection, as for a WebSocket (RFC 9110 section 7.8).

use std::sync::Arc;

use larkwire_runtime::Body;
use parking_lot::Mutex;

/// An extension of each HTTP/1.1 request that asks for an upgrade.
///
/// To accept, answer 101. That response's body is then sent as it is, and its end closes that direction.
#[derive(Clone, Debug)]
pub struct Upgrade(Arc<Mutex<Body>>);

impl Upgrade {
    pub(super) fn new(incoming: Body) -> Self {
        Self(Arc::new(Mutex::new(incoming)))
    }

    /// All that the client sends after the switch. Later calls get an empty body.
    pub fn incoming(&self) -> Body {
        std::mem::take(&mut self.0.lock())
    }
}
