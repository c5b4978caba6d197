//! A stretch of fixed network that carries TCP. It can have a length, and be cut either way.
//!
//! A cut holds bytes back and closes nothing, so both ends see what a partition shows them: silence, and then, once it
//! heals, everything that was sent meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};

use super::Direction;
use super::alarm::Alarm;

const PIECE_BYTES: usize = 8 << 10;
/// How many reads of one connection can be on their way at once.
const PIECES_IN_FLIGHT: usize = 256;

/// Any number of TCP relays that are cut and healed together. `Up` is from the end that dials.
#[derive(Clone)]
pub struct Wire {
    cut: watch::Sender<Vec<Direction>>,
    sleepers: mpsc::UnboundedSender<(Instant, oneshot::Sender<()>)>,
}

impl Wire {
    /// Starts one in the current runtime.
    pub fn start() -> Self {
        let (sleepers, queue) = mpsc::unbounded_channel();
        tokio::spawn(wake_on_time(queue));
        Self { cut: watch::Sender::default(), sleepers }
    }

    /// Listens for connections to `target`, a `HOST:PORT` that is `rtt` away, for as long as the runtime lasts.
    pub async fn relay(&self, listen: SocketAddr, target: &str, rtt: Duration) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(listen).await?;
        let address = listener.local_addr()?;
        let wire = self.clone();
        let target = target.to_owned();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(wire.clone().carry(near, target.clone(), rtt));
            }
        });
        Ok(address)
    }

    /// Cuts exactly these directions, and heals the others.
    pub fn set_cut(&self, directions: &[Direction]) {
        self.cut.send_replace(directions.to_vec());
    }

    async fn carry(self, near: TcpStream, target: String, rtt: Duration) -> io::Result<()> {
        // The kernel has answered the dial at once, where a handshake would have taken a round trip.
        self.pass(Instant::now() + rtt, Direction::Up).await;
        let far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let (from_near, to_near) = near.into_split();
        let (from_far, to_far) = far.into_split();
        let (up, down) = tokio::join!(
            self.pump(from_near, to_far, Direction::Up, rtt / 2),
            self.pump(from_far, to_near, Direction::Down, rtt / 2)
        );
        up.and(down)
    }

    /// Dropping `to` closes it, so the news of a close travels like any other. An empty piece stands for it.
    async fn pump(
        &self,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        direction: Direction,
        delay: Duration,
    ) -> io::Result<()> {
        let (departures, mut in_flight) = mpsc::channel(PIECES_IN_FLIGHT);
        let read = async move {
            loop {
                let mut piece = Vec::with_capacity(PIECE_BYTES);
                let has_ended = !matches!(from.read_buf(&mut piece).await, Ok(1..));
                if departures.send((Instant::now() + delay, piece)).await.is_err() || has_ended {
                    break;
                }
            }
        };
        let write = async move {
            while let Some((arrival, piece)) = in_flight.recv().await {
                self.pass(arrival, direction).await;
                to.write_all(&piece).await?;
            }
            Ok(())
        };
        tokio::join!(read, write).1
    }

    async fn pass(&self, arrival: Instant, direction: Direction) {
        if arrival > Instant::now() {
            let (waker, woken) = oneshot::channel();
            // Both fail only while the runtime shuts down.
            let _ = self.sleepers.send((arrival, waker));
            let _ = woken.await;
        }
        self.cut.subscribe().wait_for(|cut| !cut.contains(&direction)).await.expect("`self` is a sender");
    }
}

/// A payment crosses a wire four times, so tokio's own timer would add 4 to 8 ms to it.
async fn wake_on_time(mut queue: mpsc::UnboundedReceiver<(Instant, oneshot::Sender<()>)>) {
    let mut alarm = Alarm::new();
    let mut sleepers = BTreeMap::<Instant, Vec<oneshot::Sender<()>>>::new();
    loop {
        let first = sleepers.keys().next().copied();
        tokio::select! {
            next = queue.recv() => match next {
                Some((at, waker)) => sleepers.entry(at).or_default().push(waker),
                None => return,
            },
            // Dropping a sender wakes its sleeper.
            Some(()) = OptionFuture::from(first.map(|at| alarm.wait(at))) => sleepers = sleepers.split_off(&Instant::now()),
        }
    }
}
