//! 0-RTT: stream data that leaves with the client's hello (RFC 9001 section 4.6, RFC 9000 section 7.4.1).
//!
//! Its packets are numbered, recovered and repaired as 1-RTT packets are. Only their header and keys differ.

use bytes::Bytes;
use rustls::quic::DirectionalKeys;

use super::Quic;
use super::receive::Datagram;
use crate::config::Config;
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::{Frame, Frames};
use crate::keys::Sealed;
use crate::packet::SpaceId;
use crate::packet_builder::HeaderFields;
use crate::repair::Repair;
use crate::stream::Streams;
use crate::stream_id::{Dir, Side, StreamId};
use crate::transport_parameters::TransportParameters;

/// What has come of a connection's 0-RTT data.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum EarlyData {
    /// There is none. A server also says this of data that it has turned down.
    #[default]
    Unused,
    /// A client's streams may be opened and written already. Whoever copies its packets can replay them.
    Offered,
    /// The server reads it.
    Accepted,
    /// The server has not read it here. Every stream is gone, and their IDs will be given out again.
    Rejected,
}

/// What a handshake keeps for 0-RTT.
pub(super) enum ZeroRtt {
    None,
    Sending(Box<Offer>),
    /// The client has its 1-RTT keys. The packets below this number were 0-RTT packets.
    Sent {
        below: u64,
    },
    Receiving(DirectionalKeys),
}

pub(super) struct Offer {
    keys: DirectionalKeys,
    remembered: TransportParameters,
    /// For the streams that replace the rejected ones.
    config: Config,
}

impl ZeroRtt {
    /// The keys of a client that has no 1-RTT keys yet.
    pub(super) fn sending_keys(&self) -> Option<&DirectionalKeys> {
        match self {
            Self::Sending(offer) => Some(&offer.keys),
            Self::None | Self::Sent { .. } | Self::Receiving(_) => None,
        }
    }

    pub(super) fn header<'a>(&self, destination: &'a [u8], source: &'a [u8]) -> Option<HeaderFields<'a>> {
        self.sending_keys()?;
        Some(HeaderFields::Long { space: SpaceId::Data, destination, source, token: &[] })
    }
}

impl Quic {
    /// What has come of the connection's 0-RTT data so far.
    pub fn early_data(&self) -> EarlyData {
        self.stats.early_data
    }

    /// Whether a token or an answer has shown that the peer is at its address (RFC 9000 section 8.1).
    pub fn is_address_validated(&self) -> bool {
        self.path.route.is_validated()
    }

    /// Whether the server has said that its ticket for early data is good at any server of its fleet, together with
    /// [`address_token`](Self::address_token).
    pub fn has_portable_tickets(&self) -> bool {
        self.peer.has_portable_tickets
    }

    /// For a client, the last token that its server has sent in a NEW_TOKEN frame.
    pub fn address_token(&self) -> Option<&Bytes> {
        if self.side.is_client() { self.token.as_ref() } else { None }
    }

    /// Takes up the limits that a client's ticket remembers, if TLS has offered early data.
    pub(super) fn offer_early_data(&mut self, config: &Config) {
        let (Some(tls), Some(handshake)) = (&self.tls, &mut self.handshake) else { return };
        let (Some(keys), Some(encoded)) = (tls.early_keys(), tls.peer_parameters()) else {
            return;
        };
        let Ok(remembered) = TransportParameters::decode(Side::Server, encoded) else { return };
        self.streams.on_peer_parameters(&remembered);
        handshake.zero_rtt = ZeroRtt::Sending(Box::new(Offer { keys, remembered, config: config.clone() }));
        self.stats.early_data = EarlyData::Offered;
    }

    /// Takes up the peer's limits on streams, now that TLS has decided on early data.
    pub(super) fn settle_early_data(&mut self, peer: &TransportParameters) -> Result<(), TransportError> {
        let (Some(tls), Some(handshake)) = (&self.tls, &mut self.handshake) else { return Ok(()) };
        match (self.side, std::mem::replace(&mut handshake.zero_rtt, ZeroRtt::None)) {
            (Side::Client, ZeroRtt::Sending(offer)) => {
                // RFC 9001 section 4.9.3.
                handshake.zero_rtt = ZeroRtt::Sent { below: self.path.sent.next_number() };
                if tls.is_early_data_accepted() {
                    self.stats.early_data = EarlyData::Accepted;
                    return self.raise_limits(&offer.remembered, peer);
                }
                // RFC 9001 section 4.6.2.
                self.stats.early_data = EarlyData::Rejected;
                self.streams = Streams::new(self.side, &offer.config);
                self.repair = Repair::new(offer.config.repair);
                self.forget_zero_rtt_packets();
            }
            (Side::Client, _) => {}
            (Side::Server, _) => {
                if let Some(ticketer) = &handshake.setup.ticketer {
                    if ticketer.has_redeemed_an_early_ticket()
                        && let Some(keys) = tls.early_keys()
                    {
                        handshake.zero_rtt = ZeroRtt::Receiving(keys);
                        self.stats.early_data = EarlyData::Accepted;
                    }
                    ticketer.prepare_to_issue(peer);
                }
            }
        }
        self.streams.on_peer_parameters(peer);
        Ok(())
    }

    /// A server that answers with a Retry has kept nothing (RFC 9000 section 17.2.5.3).
    pub(super) fn resend_zero_rtt_packets(&mut self) {
        if self.early_data() == EarlyData::Offered {
            self.resend_oldest(usize::MAX);
            self.forget_zero_rtt_packets();
        }
    }

    /// Only the acknowledgement of a 1-RTT packet shows that the server has our Finished (RFC 9001 section 4.1.2).
    pub(super) fn confirm_by_ack(&mut self, largest: u64) {
        match self.handshake.as_ref().map(|handshake| &handshake.zero_rtt) {
            None => {}
            Some(ZeroRtt::Sent { below }) if largest < *below => {}
            Some(_) => self.confirm(),
        }
    }

    /// Takes in a 0-RTT packet. Returns whether it was genuine and new.
    pub(super) fn on_zero_rtt_packet(
        &mut self,
        datagram: Datagram,
        number_at: usize,
        packet: &mut [u8],
    ) -> Result<bool, TransportError> {
        let Some(handshake) = &self.handshake else { return Ok(false) };
        let ZeroRtt::Receiving(keys) = &handshake.zero_rtt else {
            // The rest of a long hello may be on its way.
            if self.side.is_server() && handshake.awaits(SpaceId::Handshake) {
                self.keep_early(datagram, SpaceId::Handshake, packet);
            }
            return Ok(false);
        };
        let size = packet.len();
        let sealed = Sealed::new(&*keys.header, packet, number_at, self.path.received.expected());
        let Some(opened) = sealed.and_then(|sealed| sealed.open(&*keys.packet)) else { return Ok(false) };
        for frame in Frames::new(opened.payload) {
            ensure(may_go_early(&frame?), Code::PROTOCOL_VIOLATION, "a frame is out of place in 0-RTT")?;
        }
        self.on_opened(datagram, handshake.setup.local_id, opened, size)
    }

    /// RFC 9000 section 7.4.1.
    fn raise_limits(
        &mut self,
        remembered: &TransportParameters,
        peer: &TransportParameters,
    ) -> Result<(), TransportError> {
        let is_kept = limits(peer).iter().zip(limits(remembered)).all(|(now, before)| *now >= before);
        ensure(is_kept, Code::PROTOCOL_VIOLATION, "a server that took early data has lowered a limit")?;
        if limits(peer) == limits(remembered) {
            return Ok(());
        }
        self.streams.on_peer_parameters(peer);
        self.streams.on_max_data(peer.initial_max_data);
        for (dir, limit) in [
            (Dir::Bi, peer.initial_max_stream_data_bidi_remote),
            (Dir::Uni, peer.initial_max_stream_data_uni),
        ] {
            // This fails at the first stream that has not been opened.
            let mut ids = (0..).map(|index| StreamId::new(Side::Client, dir, index));
            _ = ids.try_for_each(|id| self.streams.on_max_stream_data(self.now, id, limit));
        }
        Ok(())
    }

    /// They say nothing of the link (RFC 9002 section 6.4).
    fn forget_zero_rtt_packets(&mut self) {
        self.path.sent.clear();
        self.path.controller.on_new_path(self.now);
        if self.early_data() == EarlyData::Rejected {
            self.path.controller.seed_rtt(self.now, self.path.rtt.smoothed());
        }
    }
}

/// Those that early data may have relied on.
fn limits(parameters: &TransportParameters) -> [u64; 6] {
    [
        parameters.initial_max_data,
        parameters.initial_max_stream_data_bidi_local,
        parameters.initial_max_stream_data_bidi_remote,
        parameters.initial_max_stream_data_uni,
        parameters.initial_max_streams_bidi,
        parameters.initial_max_streams_uni,
    ]
}

/// RFC 9000 sections 12.4 and 12.5.
fn may_go_early(frame: &Frame<'_>) -> bool {
    matches!(
        frame,
        Frame::Padding
            | Frame::Ping
            | Frame::Stream(..)
            | Frame::ResetStream { .. }
            | Frame::StopSending { .. }
            | Frame::MaxData(_)
            | Frame::MaxStreamData(..)
            | Frame::MaxStreams(..)
            | Frame::DataBlocked(_)
            | Frame::StreamDataBlocked(..)
            | Frame::StreamsBlocked(..)
            | Frame::NewConnectionId { .. }
            | Frame::PathChallenge(_)
            | Frame::ConnectionClose { .. }
            | Frame::ApplicationClose { .. }
    )
}
