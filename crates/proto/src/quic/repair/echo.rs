//! The other way to copy: the identical UDP datagram again. It is here to be measured against frames.

use std::time::Instant;

use noq_proto::Transmit;

use super::Volley;

#[derive(Debug)]
pub(in crate::quic) struct Echo {
    pub(in crate::quic) number: u64,
    pub(in crate::quic) due: Instant,
    route: Transmit,
    datagram: Vec<u8>,
    volley: Volley,
    sent: u8,
}

impl Echo {
    pub(in crate::quic) fn new(
        now: Instant,
        number: u64,
        volley: Volley,
        route: &Transmit,
        datagram: &[u8],
    ) -> Self {
        let route = Transmit { ecn: None, ..*route };
        Self { number, due: now + volley.gap(0), route, datagram: datagram.to_vec(), volley, sent: 0 }
    }

    pub(in crate::quic) fn is_spent(&self) -> bool {
        self.sent >= self.volley.copies
    }

    pub(in crate::quic) fn send(&mut self, now: Instant, buf: &mut Vec<u8>) -> Transmit {
        self.sent += 1;
        self.due = now + self.volley.gap(self.sent);
        buf.extend_from_slice(&self.datagram);
        Transmit { ..self.route }
    }
}
