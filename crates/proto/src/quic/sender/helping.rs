//! Where the sender helps a stock client.

use std::time::{Duration, Instant};

use bytes::BytesMut;

use super::Sender;
use crate::quic::arrivals::Arrival;
use crate::quic::stock::Heard;

/// From QUIC's acknowledgement-frequency extension, which noq reads from any peer.
const IMMEDIATE_ACK: u8 = 0x1f;

impl Sender {
    /// Takes in a packet that noq is about to read.
    pub(super) fn help_with(&mut self, arrival: Arrival, payload: &mut BytesMut, heard: Heard) {
        if !self.has_stock_client() {
            return self.prompter.rest();
        }
        self.uplink.on_packet(self.now, payload.len());
        let rtt = self.controller.base_rtt();
        if self.flight.oldest().is_some_and(|oldest| self.uplink.is_holding_up(self.now, oldest.at + rtt)) {
            // What is in flight has most likely arrived, so up to a window more may follow at the same pace.
            self.written_off = self.written_off.max(self.window());
        }
        let at_once = self.prompter.on_packet(self.now, arrival, heard, rtt);
        if !self.pings_for_losses() {
            self.prompter.rest();
        } else if at_once && heard.non_probing {
            // In a packet that only probes a path, it would make noq migrate (RFC 9000 section 9.1).
            // It goes in front, as a packet's last frame may run to its end.
            payload.extend_from_slice(&[IMMEDIATE_ACK]);
            payload.rotate_right(1);
        }
    }

    /// Whether an acknowledgement that the client held for `delay` says nothing of the downlink's queue.
    pub(super) fn waited_on_uplink(&mut self, sent_at: Instant, delay: Duration) -> bool {
        self.has_stock_client() && self.uplink.on_ack(self.now, sent_at + self.controller.base_rtt() + delay)
    }

    /// Our own client says that it takes parity, unless it is set to be standard.
    fn has_stock_client(&self) -> bool {
        self.side.is_server() && !self.send_parity
    }
}

#[cfg(test)]
mod tests {
    use noq_proto::Side;

    use super::*;
    use crate::quic::Config;

    #[test]
    fn a_packet_that_only_probes_a_path_is_left_as_it_is() {
        let mut sender = Sender::new(Instant::now(), Side::Server, &Config::server());
        sender.established = true;
        let mut open = |number, frames: &[u8]| {
            let mut payload = BytesMut::from(frames);
            assert!(sender.on_opened(number, &mut payload));
            payload.len() - frames.len()
        };
        let (ack, challenge) = ([0x02, 0, 0, 0, 0], [0x1a, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0]);
        assert_eq!([open(0, &ack), open(5, &ack), open(10, &challenge), open(15, &[])], [0, 1, 0, 0]);
    }
}
