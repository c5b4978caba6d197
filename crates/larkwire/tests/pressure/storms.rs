//! More clients connect at once than a worker has time for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use larkwire::tls::ServerTls;
use larkwire::{Client, Server};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::time::{advance, sleep};

use crate::support::*;

const HANDSHAKE_TIME: Duration = Duration::from_millis(20);

/// Counts the handshakes that the worker begins, and makes each take virtual time.
#[derive(Debug)]
struct CostlyKey {
    resolver: Arc<dyn ResolvesServerCert>,
    uses: AtomicU32,
}

impl ResolvesServerCert for CostlyKey {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.uses.fetch_add(1, Ordering::Relaxed);
        // Its first poll moves the clock.
        advance(HANDSHAKE_TIME).now_or_never();
        self.resolver.resolve(hello)
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_spends_a_storm_on_dials_that_their_clients_still_wait_for() {
    const PHONES: u32 = 300;
    let identity = Identity::new();
    let wire = Wire::default();
    let mut config = Arc::unwrap_or_clone(identity.server().config(&[]));
    let key = Arc::new(CostlyKey { resolver: config.cert_resolver, uses: AtomicU32::new(0) });
    config.cert_resolver = key.clone();
    let _server = wire.serve(Server::builder(ServerTls::from_rustls(config, &[7; 32])), EDGE, echo());

    // They come three times as fast as the worker can shake hands.
    let calls = (0..PHONES).map(async |phone| {
        sleep(phone * HANDSHAKE_TIME / 3).await;
        let builder = Client::builder().edge(EDGE).server_name(NAME).tls(identity.client());
        let client =
            builder.network(Arc::new(wire.clone())).tcp_fallback(false).bypass_proxy(true).build().unwrap();
        client.send(get("/")).await.is_ok()
    });
    let failures = join_all(calls).await.into_iter().filter(|is_answered| !is_answered).count();
    let handshakes = key.uses.load(Ordering::Relaxed);
    assert_eq!(failures, 0, "after {handshakes} handshakes");
    assert!(handshakes < 2 * PHONES, "{handshakes} handshakes");
}
