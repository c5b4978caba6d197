//! A worker's socket, which receives from an old server's feeds for as long as that reads the port.

use std::cell::RefCell;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use larkwire_runtime::net::{Datagram, Origin, Socket, Transmit, UdpSocket};
use tokio::io::ReadBuf;

use super::{Ports, parcel};
use crate::steering::Steering;

thread_local! {
    static PARCEL: RefCell<Vec<u8>> = RefCell::new(vec![0; parcel::MOST_BYTES]);
}

/// What a server's workers know of the one that it took over from.
pub(crate) struct OldServer {
    is_gone: AtomicBool,
    workers: Vec<AtomicWaker>,
    steering: Steering,
}

/// By default it is closed.
#[derive(Default)]
pub(crate) struct Inlet {
    worker: usize,
    /// It sends on the first. It has more if the old server had more workers.
    udp: Vec<Box<dyn Socket>>,
    feeds: Vec<tokio::net::UdpSocket>,
    /// Until it has gone, with a socket by which to steer the port then.
    old: Option<(Arc<OldServer>, Option<std::net::UdpSocket>)>,
}

impl OldServer {
    pub(crate) fn new(ports: &Ports, steering: Steering) -> Arc<Self> {
        let workers = (0..steering.workers()).map(|_| AtomicWaker::new()).collect();
        Arc::new(Self { is_gone: ports.feeds.is_empty().into(), workers, steering })
    }

    fn on_gone(&self) {
        self.is_gone.store(true, SeqCst);
        self.workers.iter().for_each(AtomicWaker::wake);
    }
}

impl Inlet {
    /// Registers one worker's share of the sockets with the current runtime. They share `batch_bytes`.
    pub(crate) fn new(
        ports: &Ports,
        old: &Arc<OldServer>,
        worker: usize,
        batch_bytes: usize,
    ) -> io::Result<Self> {
        let workers = old.workers.len();
        let mut inlet = Self::default();
        let sockets = ports.udp.iter().skip(worker).step_by(workers);
        for socket in sockets.clone() {
            let socket = UdpSocket::new(socket.try_clone()?)?.with_batches_of(batch_bytes / sockets.len());
            inlet.udp.push(Box::new(socket));
        }
        for feed in ports.feeds.iter().skip(worker).step_by(workers) {
            inlet.feeds.push(super::register(feed)?);
        }
        if !ports.feeds.is_empty() {
            let port = ports.udp.first().map(std::net::UdpSocket::try_clone).transpose()?;
            inlet.old = Some((old.clone(), port));
        }
        inlet.worker = worker;
        Ok(inlet)
    }

    /// Gives a server with no real port the socket that stands in for one.
    pub(crate) fn on_socket(self, socket: Box<dyn Socket>) -> Self {
        Self { udp: vec![socket], ..self }
    }

    fn follow_old_server(&mut self, cx: &mut Context<'_>) {
        let Some((old, port)) = &self.old else { return };
        old.workers[self.worker].register(cx.waker());
        if old.is_gone.load(SeqCst) {
            port.iter().for_each(|port| old.steering.attach_or_warn(port));
            self.old = None;
        }
    }

    /// Says whether any had a parcel.
    fn read_feeds(&mut self, cx: &mut Context<'_>, take: &mut dyn FnMut(Origin, &mut [u8])) -> bool {
        self.follow_old_server(cx);
        let mut any = false;
        self.feeds.retain(|feed| {
            PARCEL.with_borrow_mut(|buffer| {
                let mut buffer = ReadBuf::new(buffer);
                if feed.poll_recv(cx, &mut buffer).is_pending() {
                    return true;
                }
                if buffer.filled().is_empty() {
                    self.old.iter().for_each(|(old, _)| old.on_gone());
                    return false;
                }
                parcel::open(buffer.filled_mut(), take);
                any = true;
                true
            })
        });
        any
    }
}

impl Socket for Inlet {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.poll_recv_in_place(cx, &mut |origin, payload| out.push(origin.datagram(payload)))
    }

    fn poll_recv_in_place(
        &mut self,
        cx: &mut Context<'_>,
        take: &mut dyn FnMut(Origin, &mut [u8]),
    ) -> Poll<io::Result<()>> {
        let mut any = self.read_feeds(cx, take);
        if self.old.is_none() {
            for socket in &mut self.udp {
                any |= socket.poll_recv_in_place(cx, take)?.is_ready();
            }
        }
        if any { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        match self.udp.first_mut() {
            Some(socket) => socket.poll_send(cx, transmit),
            None => Poll::Ready(Ok(())),
        }
    }

    fn max_segments(&self) -> NonZeroUsize {
        self.udp.first().map_or(NonZeroUsize::MIN, |socket| socket.max_segments())
    }
}
