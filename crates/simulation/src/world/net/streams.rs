//! TCP from phones to edges, and from edges to backends and neighbours. It has delay and no loss.
//!
//! What a cut holds up arrives once the cut has ended, even after its sender has died.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, copy_bidirectional};
use tokio::net::TcpSocket;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Node;
use super::datagrams::Way;
use crate::world::world;
use crate::{draw, kernel, story};

const WINDOW_BYTES: usize = 128 * 1024;
const RESEND_AFTER: Duration = Duration::from_millis(200);

/// One end of a connection.
pub(crate) struct Stream {
    pub(crate) path: Path,
    has_dialled: bool,
    incoming: Arc<Mutex<Pipe>>,
    outgoing: Arc<Mutex<Pipe>>,
}

#[derive(Clone, Copy)]
pub(crate) enum Path {
    /// By a radio, for as long as that is on this one of its networks.
    FromPhone {
        way: Way,
        network: u32,
        edge: usize,
    },
    ToBackend {
        edge: usize,
        backend: usize,
    },
    ToNeighbour {
        edge: usize,
        neighbour: usize,
    },
}

/// Looks at what comes to one end, without keeping it open.
pub(crate) struct Watch(Weak<Mutex<Pipe>>);

/// One direction of a connection.
struct Pipe {
    path: Path,
    flying: VecDeque<Segment>,
    arrived: VecDeque<Segment>,
    /// The bytes in both.
    unread: usize,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// The writer has learned that nobody reads.
    is_broken: bool,
}

enum Segment {
    Data(Bytes),
    End,
    /// The writer has closed its socket, and so reads no more of the pipe that goes back to it.
    Closed(Arc<Mutex<Pipe>>),
}

pub(super) async fn connect(path: Path) -> io::Result<Stream> {
    sleep(path.latency()).await;
    while !path.is_open() {
        sleep(Duration::from_secs(1)).await;
    }
    let [there, back] = [(); 2].map(|()| {
        let (flying, arrived) = Default::default();
        Arc::new(Mutex::new(Pipe {
            path,
            flying,
            arrived,
            unread: 0,
            reader: None,
            writer: None,
            is_broken: false,
        }))
    });
    let near = Stream { path, has_dialled: true, incoming: back.clone(), outgoing: there.clone() };
    let far = Stream { path, has_dialled: false, incoming: there, outgoing: back };
    let accepted = match path {
        Path::FromPhone { way, edge, .. } => join_to_edge(far, way.address().into(), edge).await,
        Path::ToNeighbour { edge, neighbour } => {
            join_to_edge(far, Node::Edge(edge).address().ip(), neighbour).await
        }
        Path::ToBackend { backend, .. } => world().backends[backend].accept(far),
    };
    sleep(path.latency()).await;
    accepted.map(|()| near)
}

/// An edge listens on a socket of the [kernel]'s.
async fn join_to_edge(mut far: Stream, from: IpAddr, edge: usize) -> io::Result<()> {
    let (report, connected) = oneshot::channel();
    world().runtime.spawn(async move {
        let connect = async {
            let socket = TcpSocket::new_v4()?;
            socket.bind((from, 0).into())?;
            socket.connect(Node::Edge(edge).address()).await
        };
        match connect.await {
            Ok(mut socket) => {
                _ = report.send(Ok(()));
                _ = copy_bidirectional(&mut far, &mut socket).await;
            }
            Err(error) => _ = report.send(Err(error)),
        }
    });
    connected.await.expect("the world goes on")
}

impl Path {
    fn is_open(self) -> bool {
        match self {
            Self::FromPhone { way, edge, .. } => {
                let is_dead = self.is_gone() || kernel::elapsed() < way.get().dead_until.get();
                !is_dead && world().cuts.joins(Node::Phone(way.phone), Node::Edge(edge))
            }
            Self::ToBackend { edge, backend } => world().cuts.joins(Node::Edge(edge), Node::Backend(backend)),
            Self::ToNeighbour { edge, neighbour } => {
                world().cuts.joins(Node::Edge(edge), Node::Edge(neighbour))
            }
        }
    }

    /// It will never open again.
    fn is_gone(self) -> bool {
        matches!(self, Self::FromPhone { way, network, .. } if way.get().network.get() != network)
    }

    fn latency(self) -> Duration {
        match self {
            Self::FromPhone { way, .. } => way.get().round_trip / 2 + draw::up_to(10),
            Self::ToNeighbour { .. } => Duration::from_micros(100) + draw::up_to(2),
            Self::ToBackend { .. } => {
                Duration::from_micros(100) + world().settings.backend_distance.mul_f64(rand::random())
            }
        }
    }
}

impl Stream {
    pub(crate) fn watch(&self) -> Watch {
        Watch(Arc::downgrade(&self.incoming))
    }

    fn send(&self, segment: Segment) {
        self.outgoing.lock().flying.push_back(segment);
        let pipe = self.outgoing.clone();
        kernel::after(self.path.latency(), || deliver(pipe));
    }
}

impl Watch {
    /// Whether anything is on its way or waits to be read. `None` once the connection has gone.
    pub(crate) fn has_unread(&self) -> Option<bool> {
        Some(self.0.upgrade()?.lock().unread > 0)
    }
}

fn deliver(shared: Arc<Mutex<Pipe>>) {
    let mut pipe = shared.lock();
    if pipe.path.is_gone() {
        return;
    }
    if !pipe.path.is_open() {
        drop(pipe);
        return kernel::after(RESEND_AFTER, || deliver(shared));
    }
    let segment = match pipe.flying.pop_front() {
        Some(Segment::Closed(back)) => {
            let mut back = back.lock();
            back.is_broken = true;
            back.writer.take().into_iter().for_each(Waker::wake);
            Some(Segment::End)
        }
        other => other,
    };
    pipe.arrived.extend(segment);
    pipe.reader.take().into_iter().for_each(Waker::wake);
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let pipe = &mut *self.incoming.lock();
        match pipe.arrived.front_mut() {
            None => {
                pipe.reader = Some(cx.waker().clone());
                return Poll::Pending;
            }
            Some(Segment::Data(bytes)) => {
                let length = bytes.len().min(buf.remaining());
                buf.put_slice(&bytes[..length]);
                bytes.advance(length);
                if bytes.is_empty() {
                    pipe.arrived.pop_front();
                }
                pipe.unread -= length;
                pipe.writer.take().into_iter().for_each(Waker::wake);
            }
            Some(_) => {}
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut pipe = self.outgoing.lock();
        if pipe.is_broken || !kernel::current().is_alive() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let length = bytes.len().min(WINDOW_BYTES - pipe.unread);
        if length == 0 && !bytes.is_empty() {
            pipe.writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        pipe.unread += length;
        drop(pipe);
        story::witness(&bytes[..length]);
        // A message may arrive in any two parts.
        let (first, second) =
            bytes[..length].split_at(if draw::one_in(4) { draw::below(length + 1) } else { 0 });
        for part in [first, second].into_iter().filter(|part| !part.is_empty()) {
            self.send(Segment::Data(Bytes::copy_from_slice(part)));
        }
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.send(Segment::End);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        // What has yet to leave a kernel is lost in a reset.
        if draw::one_in(2)
            && (self.has_dialled && matches!(self.path, Path::ToBackend { .. })
                || !kernel::current().is_alive())
        {
            let mut pipe = self.outgoing.lock();
            let kept = draw::below(pipe.flying.len() + 1);
            pipe.flying.truncate(kept);
        }
        self.send(Segment::Closed(self.incoming.clone()));
    }
}
