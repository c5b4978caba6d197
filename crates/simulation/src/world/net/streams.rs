//! TCP from edges to backends. What a cut holds up arrives once the cut has ended, even after its sender has died.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::sleep;

use super::Node;
use crate::world::world;
use crate::{draw, kernel, story};

const WINDOW_BYTES: usize = 128 * 1024;
const RESEND_AFTER: Duration = Duration::from_millis(200);

/// One end of a connection.
pub(crate) struct Stream {
    pub(crate) peer: Node,
    incoming: Arc<Mutex<Pipe>>,
    outgoing: Arc<Mutex<Pipe>>,
}

/// Looks at what comes to one end, without keeping it open.
pub(crate) struct Watch(Weak<Mutex<Pipe>>);

/// One direction of a connection.
struct Pipe {
    from: Node,
    to: Node,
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

pub(super) async fn connect(from: Node, backend: usize) -> io::Result<Stream> {
    let to = Node::Backend(backend);
    sleep(latency()).await;
    while !world().cuts.joins(from, to) {
        sleep(Duration::from_secs(1)).await;
    }
    let [there, back] = [(from, to), (to, from)].map(|(from, to)| {
        let (flying, arrived) = Default::default();
        Arc::new(Mutex::new(Pipe {
            from,
            to,
            flying,
            arrived,
            unread: 0,
            reader: None,
            writer: None,
            is_broken: false,
        }))
    });
    let near = Stream { peer: to, incoming: back.clone(), outgoing: there.clone() };
    let far = Stream { peer: from, incoming: there, outgoing: back };
    world().backends[backend].accept(far)?;
    Ok(near)
}

fn latency() -> Duration {
    Duration::from_micros(100) + world().settings.backend_distance.mul_f64(rand::random())
}

impl Stream {
    pub(crate) fn watch(&self) -> Watch {
        Watch(Arc::downgrade(&self.incoming))
    }

    fn send(&self, segment: Segment) {
        self.outgoing.lock().flying.push_back(segment);
        let pipe = self.outgoing.clone();
        kernel::after(latency(), || deliver(pipe));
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
    if !world().cuts.joins(pipe.from, pipe.to) {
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
        if draw::one_in(2) && (matches!(self.peer, Node::Backend(_)) || !kernel::current().is_alive()) {
            let mut pipe = self.outgoing.lock();
            let kept = draw::below(pipe.flying.len() + 1);
            pipe.flying.truncate(kept);
        }
        self.send(Segment::Closed(self.incoming.clone()));
    }
}
