//! A worker's socket, which receives from elders' feeds for as long as there are any.

use std::cell::RefCell;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use larkwire_runtime::net::{Datagram, Origin, Socket, Transmit, UdpSocket};
use tokio::io::ReadBuf;

use super::{Estate, parcel};
use crate::steering::Steering;

thread_local! {
    static PARCEL: RefCell<Vec<u8>> = RefCell::new(vec![0; parcel::MOST_BYTES]);
}

/// What a server's workers know of its elders.
pub(crate) struct Elders {
    count: usize,
    /// So many of the youngest have gone.
    gone: AtomicUsize,
    workers: Vec<AtomicWaker>,
    steering: Steering,
}

/// By default it is closed.
#[derive(Default)]
pub(crate) struct Inlet {
    worker: usize,
    /// It sends on the first. It has more if an elder had more workers.
    udp: Vec<Box<dyn Socket>>,
    /// Each with the number of its elder.
    feeds: Vec<(usize, tokio::net::UdpSocket)>,
    /// Until all have gone, with a socket by which to steer the port then.
    elders: Option<(Arc<Elders>, Option<std::net::UdpSocket>)>,
}

impl Elders {
    pub(crate) fn new(estate: &Estate, steering: Steering) -> Arc<Self> {
        let workers = (0..steering.workers()).map(|_| AtomicWaker::new()).collect();
        Arc::new(Self { count: estate.feeds.len(), gone: 0.into(), workers, steering })
    }

    fn on_gone(&self, elder: usize) {
        self.gone.fetch_max(elder + 1, SeqCst);
        self.workers.iter().for_each(AtomicWaker::wake);
    }
}

impl Inlet {
    /// Registers one worker's share of the sockets with the current runtime. They share `batch_bytes`.
    pub(crate) fn new(
        estate: &Estate,
        elders: &Arc<Elders>,
        worker: usize,
        batch_bytes: usize,
    ) -> io::Result<Self> {
        let workers = elders.workers.len();
        let mut inlet = Self::default();
        let sockets = estate.udp.iter().skip(worker).step_by(workers);
        for socket in sockets.clone() {
            let socket = UdpSocket::new(socket.try_clone()?)?.with_batches_of(batch_bytes / sockets.len());
            inlet.udp.push(Box::new(socket));
        }
        for (elder, feeds) in estate.feeds.iter().enumerate() {
            for feed in feeds.iter().skip(worker).step_by(workers) {
                inlet.feeds.push((elder, super::register(feed)?));
            }
        }
        if elders.count > 0 {
            let port = estate.udp.first().map(std::net::UdpSocket::try_clone).transpose()?;
            inlet.elders = Some((elders.clone(), port));
        }
        inlet.worker = worker;
        Ok(inlet)
    }

    /// Gives a server with no real port the socket that stands in for one.
    pub(crate) fn on_socket(self, socket: Box<dyn Socket>) -> Self {
        Self { udp: vec![socket], ..self }
    }

    /// The eldest elder whose feeds are this server's to read. Those of older ones are for that one.
    fn nearest_elder(&mut self, cx: &mut Context<'_>) -> usize {
        let Some((elders, port)) = &self.elders else { return usize::MAX };
        elders.workers[self.worker].register(cx.waker());
        let gone = elders.gone.load(SeqCst);
        if gone == elders.count {
            port.iter().for_each(|port| elders.steering.attach_or_warn(port));
            self.elders = None;
        }
        gone
    }

    /// Says whether any had a parcel.
    fn read_feeds(&mut self, cx: &mut Context<'_>, take: &mut dyn FnMut(Origin, &mut [u8])) -> bool {
        let nearest = self.nearest_elder(cx);
        let mut any = false;
        self.feeds.retain(|&(elder, ref feed)| {
            if elder > nearest {
                return true;
            }
            PARCEL.with_borrow_mut(|buffer| {
                let mut buffer = ReadBuf::new(buffer);
                if feed.poll_recv(cx, &mut buffer).is_pending() {
                    return true;
                }
                if buffer.filled().is_empty() {
                    self.elders.iter().for_each(|(elders, _)| elders.on_gone(elder));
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
        if self.elders.is_none() {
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
