//! A gatherer of a test's own, and a way to tell that edges use it.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;

use larkwire_ledger::{Gatherer, Ledger};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{oneshot, watch};
use tokio_postgres::Client;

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

    /// Lists a relay in its place. What edges send waits there while the result is `true`.
    pub(crate) async fn put_behind_a_relay(&self, admin: &Client) -> watch::Sender<bool> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let list = format!("UPDATE larkwire.gatherers SET address = '{}'", listener.local_addr().unwrap());
        until("the gatherer is listed", async || matches!(admin.execute(&list, &[]).await, Ok(1))).await;
        let (hold, is_held) = watch::channel(false);
        let address = self.address;
        tokio::spawn(async move {
            while let Ok((edge, _)) = listener.accept().await {
                tokio::spawn(carry(edge, address, is_held.clone()));
            }
        });
        hold
    }
}

async fn carry(
    mut edge: TcpStream,
    address: SocketAddr,
    mut is_held: watch::Receiver<bool>,
) -> io::Result<()> {
    let mut gatherer = TcpStream::connect(address).await?;
    let (mut from_edge, mut to_edge) = edge.split();
    let (mut from_gatherer, mut to_gatherer) = gatherer.split();
    let up = async {
        let mut piece = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from_edge.read(&mut piece).await {
            is_held.wait_for(|is_held| !is_held).await.map_err(io::Error::other)?;
            to_gatherer.write_all(&piece[..length]).await?;
        }
        to_gatherer.shutdown().await
    };
    tokio::join!(up, tokio::io::copy(&mut from_gatherer, &mut to_edge)).0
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
