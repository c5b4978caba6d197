//! A gatherer of a test's own, and a way to tell that edges use it.

use std::net::SocketAddr;
use std::sync::mpsc;

use larkwire_ledger::{Gatherer, Ledger};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use super::{connect, until};

const MARK: &str = "?application_name=gathered";

/// It has a thread to itself, so that it can be paused. Dropping it closes its sockets, as a kill does.
pub(crate) struct Gathering {
    pub(crate) address: SocketAddr,
    runtime: Option<Runtime>,
}

impl Gathering {
    pub(crate) async fn start(url: &str) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (url, (bound, address)) = (format!("{url}?application_name=gatherer"), oneshot::channel());
        runtime.spawn(async move {
            let gatherer = Gatherer::bind(&url, ([127, 0, 0, 1], 0).into()).await.unwrap();
            bound.send(gatherer.address()).unwrap();
            gatherer.run().await;
        });
        Self { address: address.await.unwrap(), runtime: Some(runtime) }
    }

    /// Stops its thread until the result is dropped.
    pub(crate) async fn pause(&self) -> impl Sized + use<> {
        let ((resume, resumed), (pause, paused)) = (mpsc::channel::<()>(), oneshot::channel());
        self.runtime.as_ref().unwrap().spawn(async move {
            pause.send(()).unwrap();
            resumed.recv()
        });
        paused.await.unwrap();
        resume
    }
}

impl Drop for Gathering {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

/// A location at which [`super::open`] waits until the ledger has moved to a gatherer.
pub(crate) fn gathered(url: &str) -> String {
    format!("{url}{MARK}")
}

/// Tells apart the connections of the ledgers that are opened at a [`gathered`] location.
pub(super) fn with_own_name(location: &str) -> Option<String> {
    location.ends_with(MARK).then(|| format!("{location}{}", rand::random::<u64>()))
}

/// Waits until `ledger` commits although no other connection has the `application_name` in `url`.
pub(crate) async fn until_gathered(ledger: &Ledger, url: &str) {
    let client = connect(url).await;
    let direct = "SELECT FROM pg_stat_activity
        WHERE application_name = current_setting('application_name') AND pid <> pg_backend_pid()";
    until("the edge uses a gatherer", async || {
        ledger.flush().await.is_ok() && client.query(direct, &[]).await.unwrap().is_empty()
    })
    .await;
}
