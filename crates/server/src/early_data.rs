//! What a service is told of a request that has come before the end of its handshake.

use tokio_util::sync::CancellationToken;

/// A request extension: the request came as early data, and its handshake has yet to end (RFC 8470).
///
/// Only a GET or HEAD with no idempotency key and no body reaches a service so early. It may be a copy, which its
/// client will send again. A service for which that matters awaits [`handshake`](Self::handshake), or answers 425.
#[derive(Clone, Debug, Default)]
pub struct EarlyData(CancellationToken);

impl EarlyData {
    /// Waits until the client has finished its handshake, and so has shown the request to be its own.
    ///
    /// If it never does, the request is cancelled.
    pub async fn handshake(&self) {
        self.0.cancelled().await;
    }

    pub(super) fn on_handshake(self) {
        self.0.cancel();
    }
}
