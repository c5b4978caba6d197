//! Drives a TQUIC endpoint on its sockets, and says which of its connections have news.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::net::UdpSocket;
use tquic::{Connection, Endpoint, PacketInfo};

use crate::MAX_DATAGRAM;

pub(crate) struct Node {
    pub(crate) endpoint: Endpoint,
    sockets: Vec<(SocketAddr, UdpSocket)>,
    news: News,
}

/// The connections to look at, by index.
#[derive(Clone, Default)]
struct News(Rc<RefCell<BTreeSet<u64>>>);

struct Sender(Vec<(SocketAddr, std::net::UdpSocket)>);

impl Node {
    pub(crate) fn new(
        config: tquic::Config,
        is_server: bool,
        sockets: Vec<std::net::UdpSocket>,
    ) -> anyhow::Result<Self> {
        let mut sender = Sender(Vec::new());
        let mut readers = Vec::new();
        for socket in sockets {
            let address = socket.local_addr()?;
            sender.0.push((address, socket.try_clone()?));
            readers.push((address, UdpSocket::from_std(socket)?));
        }
        let news = News::default();
        let endpoint = Endpoint::new(Box::new(config), is_server, Box::new(news.clone()), Rc::new(sender));
        Ok(Self { endpoint, sockets: readers, news })
    }

    /// Sends what is ready, and gives the connections that have had news since the last call.
    pub(crate) fn process(&mut self) -> anyhow::Result<BTreeSet<u64>> {
        self.endpoint.process_connections()?;
        Ok(self.news.0.take())
    }

    /// Waits for datagrams or a timer, and hands them to the endpoint. Dropping it loses nothing.
    pub(crate) async fn wait(&mut self) {
        let timeout = self.endpoint.timeout().unwrap_or(Duration::MAX);
        let readable = poll_fn(|cx| {
            match self.sockets.iter().any(|(_, socket)| socket.poll_recv_ready(cx).is_ready()) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        });
        let _timed_out = tokio::time::timeout(timeout, readable).await;
        let mut datagram = [0; MAX_DATAGRAM];
        for (dst, socket) in &self.sockets {
            while let Ok((length, src)) = socket.try_recv_from(&mut datagram) {
                let info = PacketInfo { src, dst: *dst, time: Instant::now() };
                // A datagram that TQUIC cannot use is as good as lost.
                let _ = self.endpoint.recv(&mut datagram[..length], &info);
            }
        }
        self.endpoint.on_timeout(Instant::now());
    }
}

impl tquic::PacketSendHandler for Sender {
    fn on_packets_send(&self, packets: &[(Vec<u8>, PacketInfo)]) -> tquic::Result<usize> {
        for (packet, info) in packets {
            if let Some((_, socket)) = self.0.iter().find(|(address, _)| *address == info.src) {
                // So is one that finds the socket full.
                let _ = socket.send_to(packet, info.dst);
            }
        }
        Ok(packets.len())
    }
}

impl News {
    fn add(&self, quic: &Connection) {
        self.0.borrow_mut().extend(quic.index());
    }
}

impl tquic::TransportHandler for News {
    fn on_conn_created(&mut self, quic: &mut Connection) {
        self.add(quic);
    }

    fn on_conn_established(&mut self, quic: &mut Connection) {
        self.add(quic);
    }

    fn on_conn_closed(&mut self, quic: &mut Connection) {
        self.add(quic);
    }

    fn on_stream_readable(&mut self, quic: &mut Connection, _: u64) {
        self.add(quic);
    }

    fn on_stream_writable(&mut self, quic: &mut Connection, stream: u64) {
        let _closed = quic.stream_want_write(stream, false);
        self.add(quic);
    }

    fn on_stream_created(&mut self, _: &mut Connection, _: u64) {}

    fn on_stream_closed(&mut self, _: &mut Connection, _: u64) {}

    fn on_new_token(&mut self, _: &mut Connection, _: Vec<u8>) {}
}
