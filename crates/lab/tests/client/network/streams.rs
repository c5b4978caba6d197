//! TCP on that network. It has the link's delay, 2 Mbit/s and no loss. What a fault holds up arrives when the fault ends.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use larkwire_lab::link::Direction;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, channel, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Internet, Radio};

const PIECE_BYTES: usize = 16 * 1024;
const FLIGHT_PIECES: usize = 8;
const BYTE_TIME: Duration = Duration::from_micros(4);
const RESEND_AFTER: Duration = Duration::from_millis(50);

/// From one network of a phone to one process of an edge.
#[derive(Clone)]
struct Path {
    radio: Radio,
    network: u32,
    opened: Instant,
    edge: SocketAddr,
    listener: UnboundedSender<DuplexStream>,
}

impl Internet {
    /// Opens TCP to the edge that listens at `address`.
    pub(crate) fn accept(&self, address: SocketAddr) -> UnboundedReceiver<DuplexStream> {
        let (listener, accepted) = unbounded_channel();
        self.0.lock().edges.get_mut(&address).unwrap().listener = Some(listener);
        accepted
    }
}

impl Radio {
    pub(super) async fn open_stream(&self, edge: SocketAddr) -> DuplexStream {
        let listener = self.0.internet.0.lock().edges.get(&edge).and_then(|port| port.listener.clone());
        let Some(listener) = listener else { return pending().await };
        let network = self.0.state.lock().network;
        let path = Path { radio: self.clone(), network, opened: Instant::now(), edge, listener };
        path.passes(Direction::Up).await;
        sleep(self.0.rtt).await;
        let ((phone, near), (far, accepted)) = (duplex(PIECE_BYTES), duplex(PIECE_BYTES));
        _ = path.listener.send(accepted);
        let ((from_phone, to_phone), (from_edge, to_edge)) = (split(near), split(far));
        tokio::spawn(path.clone().carry(Direction::Up, from_phone, to_edge));
        tokio::spawn(path.carry(Direction::Down, from_edge, to_phone));
        phone
    }
}

impl Path {
    async fn carry(
        self,
        direction: Direction,
        mut from: ReadHalf<DuplexStream>,
        mut to: WriteHalf<DuplexStream>,
    ) {
        let (flight, mut flying) = channel(FLIGHT_PIECES);
        let send = async {
            let flight = flight;
            loop {
                // With no acknowledgements the sender's buffer stays full.
                self.passes(direction).await;
                let mut piece = Vec::with_capacity(PIECE_BYTES);
                let is_end = from.read_buf(&mut piece).await.unwrap_or(0) == 0;
                sleep(BYTE_TIME * (piece.len() / 1000 * 1000) as u32).await;
                if flight.send((Instant::now() + self.radio.0.rtt / 2, piece)).await.is_err() || is_end {
                    return;
                }
            }
        };
        let arrive = async {
            while let Some((due, piece)) = flying.recv().await {
                sleep_until(due).await;
                self.passes(direction).await;
                _ = to.write_all(&piece).await;
            }
            _ = to.shutdown().await;
        };
        tokio::join!(send, arrive);
    }

    /// Waits while a fault lasts.
    async fn passes(&self, direction: Direction) {
        loop {
            match self.is_open(direction) {
                Some(true) => return,
                Some(false) => sleep(RESEND_AFTER).await,
                None => pending().await,
            }
        }
    }

    /// `None` once it never will be.
    fn is_open(&self, direction: Direction) -> Option<bool> {
        let (hosts, radio) = (self.radio.0.internet.0.lock(), self.radio.0.state.lock());
        let port = hosts.edges.get(&self.edge).filter(|_| radio.network == self.network)?;
        port.listener.as_ref().filter(|listener| listener.same_channel(&self.listener))?;
        // An edge that gets no acknowledgements soon stops sending.
        let is_heard = !port.deaf && (direction == Direction::Up || radio.unread.is_none());
        let is_backed_off = radio.backed_off_at > Some(self.opened);
        Some(is_heard && !is_backed_off && !radio.in_tunnel && port.backlog.is_none())
    }
}
