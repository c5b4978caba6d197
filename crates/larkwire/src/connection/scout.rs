//! Keeps a connection's last spare ID until a new network is seen to reach the server.
//!
//! No ID may show on two networks (RFC 9000 section 9.5), and only the server has more. So in a tunnel the connection
//! stays where it was, and each packet that it would send leaves as a [probe](crate::probe), which names no connection.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use crate::net::{Datagram, Socket, Transmit};
use crate::networks::Sockets;
use crate::probe::{self, Ids};

/// One probe in so many is as long as a hello, since a middlebox may drop shorter ones (RFC 9000 section 5.2.2).
const PADDED_EVERY: u64 = 8;
const PADDED_BYTES: usize = 1200;

/// To its connection, a socket that loses everything.
pub(super) struct Scout {
    sockets: Sockets,
    /// Each network's label, and the ID of its probes.
    ways: Vec<(IpAddr, [u8; 8])>,
    is_answered: Arc<AtomicBool>,
    sent: u64,
}

impl Scout {
    pub(super) fn new(sockets: Sockets, is_answered: Arc<AtomicBool>) -> Self {
        let labels = sockets.refresh(|_| {}).unwrap_or_default();
        let ways = labels.into_iter().map(|label| (label, sockets.draw_probe_id())).collect();
        Self { sockets, ways, is_answered, sent: 0 }
    }
}

impl Socket for Scout {
    fn poll_recv(&mut self, cx: &mut Context<'_>, _: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        let mut datagrams = Vec::new();
        while let Poll::Ready(Ok(())) = self.sockets.poll_recv(cx, &mut datagrams) {}
        let mut answers = datagrams.iter().filter_map(|datagram| probe::read_answer(&datagram.payload));
        if answers.any(|(ids, _)| self.ways.iter().any(|(_, id)| *id == ids.client)) {
            self.is_answered.store(true, Relaxed);
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        self.sent += 1;
        for &(label, client) in &self.ways {
            let contents = &mut probe::request(Ids { client, server: rand::random() });
            if self.sent.is_multiple_of(PADDED_EVERY) {
                contents.resize(PADDED_BYTES, 0);
            }
            let probe =
                Transmit { contents, src_ip: Some(label), ecn: None, segment_size: None, ..*transmit };
            _ = self.sockets.poll_send(cx, &probe);
        }
        Poll::Ready(Ok(()))
    }
}
