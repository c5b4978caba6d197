//! A stretch of network between one edge and the ledger's nodes, which can be cut either way.
//!
//! A cut holds bytes back and closes nothing, so both ends see what a partition shows them: silence, and then, once it
//! heals, everything that was sent meanwhile.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::link::Direction;

/// Any number of TCP relays that are cut and healed together. `Up` is towards the ledger.
#[derive(Clone, Default)]
pub(super) struct Relay {
    cut: watch::Sender<Vec<Direction>>,
}

impl Relay {
    /// Returns an address that leads to `target`, a `HOST:PORT`, for as long as the runtime lasts.
    pub(super) async fn to(&self, target: &str) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, relay, target) = (listener.local_addr()?, self.clone(), target.to_owned());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(relay.clone().carry(near, target.clone()));
            }
        });
        Ok(address)
    }

    /// Cuts exactly these directions, and heals the others.
    pub(super) fn set_cut(&self, directions: &[Direction]) {
        self.cut.send_replace(directions.to_vec());
    }

    async fn carry(self, near: TcpStream, target: String) -> io::Result<()> {
        self.passable(Direction::Up).await;
        let far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
        let (up, down) = tokio::join!(
            self.pump(from_near, to_far, Direction::Up),
            self.pump(from_far, to_near, Direction::Down)
        );
        up.and(down)
    }

    /// Dropping `to` closes it, so the news of a close is held back like any other.
    async fn pump(
        &self,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        direction: Direction,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let read = from.read(&mut buffer).await;
            self.passable(direction).await;
            match read? {
                0 => return Ok(()),
                length => to.write_all(&buffer[..length]).await?,
            }
        }
    }

    async fn passable(&self, direction: Direction) {
        self.cut.subscribe().wait_for(|cut| !cut.contains(&direction)).await.expect("`self` is a sender");
    }
}
