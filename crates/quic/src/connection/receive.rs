//! Takes in a datagram: decrypts each packet in place, drops duplicates, and reads its frames once.

use std::time::Instant;

use bytes::Bytes;

use super::Quic;
use crate::ack::Arrival;
use crate::cid::{ConnectionId, LocalId, ResetToken};
use crate::ecn::EcnCodepoint;
use crate::error::{ConnectionError, TransportError, TransportErrorCode as Code, ensure};
use crate::frame::{Frame, Frames};
use crate::keys::Opened;
use crate::mtu::BASE_MTU;
use crate::packet::{Header, Kind, MAX_TOKEN_BYTES, MIN_RESET_BYTES, SpaceId};
use crate::path::FourTuple;
use crate::path_id::PathId;
use crate::time::{Span, Time};

/// What the packets of one datagram share.
#[derive(Clone, Copy)]
pub(super) struct Datagram {
    pub(super) from: FourTuple,
    pub(super) ecn: Option<EcnCodepoint>,
    pub(super) arrived: Time,
    pub(super) len: usize,
}

/// What a 1-RTT packet's frames come to.
#[derive(Default)]
pub(super) struct Contents {
    eliciting: bool,
    /// It does more than probe a path.
    non_probing: bool,
    /// Some of its data could not be kept, so it must not be acknowledged (RFC 9000 section 13.1).
    is_refused: bool,
    /// For the ACK frame that follows it.
    pub(super) timestamp: Option<Span>,
    pub(super) acks: u8,
}

impl Quic {
    /// Takes in a datagram that [`Endpoint::handle`](crate::Endpoint::handle) has routed here, and overwrites it.
    /// Returns whether it held a packet that was genuine and new.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        from: FourTuple,
        ecn: Option<EcnCodepoint>,
        bytes: &mut [u8],
    ) -> bool {
        let datagram = Datagram { from, ecn, arrived: self.advance(now), len: bytes.len() };
        if self.multipath.is_none() && self.local_addresses.is_empty() {
            return self.on_datagram(datagram, bytes);
        }
        let is_genuine = self.on_datagram_of_any_path(datagram, bytes);
        self.settle_paths();
        is_genuine
    }

    /// The same, once its path is at hand.
    pub(super) fn on_datagram(&mut self, datagram: Datagram, bytes: &mut [u8]) -> bool {
        if datagram.from.has_same_remote(&self.path.route.addresses) {
            self.path.route.on_received(bytes.len());
        } else if self.side.is_client() {
            // RFC 9000 section 9: only a client moves.
            return false;
        } else if !self.is_confirmed() {
            return self.on_datagram_of_escape(datagram, bytes);
        }
        self.read_datagram(datagram, bytes)
    }

    /// The same, once its source is known to be allowed.
    #[inline]
    pub(super) fn read_datagram(&mut self, datagram: Datagram, bytes: &mut [u8]) -> bool {
        self.stats.received_bytes += bytes.len() as u64;
        let tail = bytes.last_chunk().copied().filter(|_| bytes.len() >= MIN_RESET_BYTES).map(ResetToken);
        let result = if self.is_closed() {
            Ok(self.on_datagram_while_closed())
        } else {
            self.on_packets(datagram, bytes)
        };
        match result {
            Ok(true) => {
                self.idle.on_received(self.now);
                self.path.contact.on_received(self.now);
            }
            // RFC 9000 section 10.3.1.
            Ok(false) if tail.is_some() && tail == self.path.peer_ids.reset_token => {
                self.drain(ConnectionError::Reset)
            }
            Ok(false) => {}
            Err(error) => {
                self.fail(error);
                return true;
            }
        }
        result == Ok(true)
    }

    fn on_packets(&mut self, datagram: Datagram, mut rest: &mut [u8]) -> Result<bool, TransportError> {
        if self.is_confirmed()
            && let Some(Header { kind: Kind::Short, number_at, .. }) = Header::parse(rest)
        {
            return self.on_short_packet(datagram, number_at, rest);
        }
        let (mut is_heard, mut first_destination) = (false, None);
        while let Some(header) = Header::parse(rest).filter(|_| !self.is_closed()) {
            // RFC 9000 section 12.2.
            let destination = ConnectionId::new(header.destination);
            let is_ours = *first_destination.get_or_insert(destination) == destination;
            let len = header.len;
            let packet = rest.split_off_mut(..len).expect("a header's packet lies within its datagram");
            is_heard |= is_ours && self.on_packet(datagram, packet)?;
            self.on_new_keys()?;
        }
        Ok(is_heard)
    }

    fn on_packet(&mut self, datagram: Datagram, packet: &mut [u8]) -> Result<bool, TransportError> {
        let Some(header) = Header::parse(packet) else { return Ok(false) };
        let Some(id) = header.space() else { return Ok(self.on_unprotected(&header, packet)) };
        let (source, number_at) = (ConnectionId::new(header.source).unwrap_or_default(), header.number_at);
        match header.kind {
            // RFC 9000 sections 14.1 and 17.2.2.
            Kind::Initial { .. } if self.side.is_server() && datagram.len < usize::from(BASE_MTU) => {
                Ok(false)
            }
            Kind::Initial { token } if self.side.is_client() && !token.is_empty() => Ok(false),
            Kind::ZeroRtt => self.on_zero_rtt_packet(datagram, number_at, packet),
            _ if self.handshake.as_ref().is_some_and(|handshake| handshake.awaits(id)) => {
                self.keep_early(datagram, id, packet);
                Ok(false)
            }
            Kind::Short => self.on_short_packet(datagram, number_at, packet),
            _ => self.on_long_packet(datagram, id, (source, number_at), packet),
        }
    }

    /// Takes in the packets that were waiting for keys which have come, and ends a server's handshake.
    fn on_new_keys(&mut self) -> Result<(), TransportError> {
        while let Some(handshake) = self.handshake.as_mut().filter(|_| self.state.is_open()) {
            let space_of = |packet: &[u8]| Header::parse(packet)?.space();
            let early = std::mem::take(&mut handshake.early);
            let is_ready =
                |(.., packet): &(_, _, Vec<u8>)| space_of(packet).is_some_and(|id| !handshake.awaits(id));
            let (ready, waiting): (Vec<_>, _) = early.into_iter().partition(is_ready);
            handshake.early = waiting;
            if self.established && self.side.is_server() {
                self.confirm();
            }
            if ready.is_empty() {
                break;
            }
            for (arrived, ecn, mut packet) in ready {
                let datagram = Datagram { from: self.path.route.addresses, ecn, arrived, len: packet.len() };
                if !self.is_closed() {
                    self.on_packet(datagram, &mut packet)?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the packet was genuine and new.
    fn on_short_packet(
        &mut self,
        datagram: Datagram,
        number_at: usize,
        packet: &mut [u8],
    ) -> Result<bool, TransportError> {
        let (Some(keys), Some(&addressed_as)) = (&mut self.keys, packet[1..].first_chunk()) else {
            return Ok(false);
        };
        let size = packet.len();
        let Some(opened) = keys.open(self.now, packet, number_at, self.path.numbering())? else {
            return Ok(false);
        };
        // RFC 9001 section 6.5.
        keys.drop_previous_at(&self.path.key_marks, || {
            self.now + 3 * Self::longest_probe_timeout(&self.path, self.multipath.as_deref())
        });
        self.on_opened(datagram, addressed_as, opened, size)
    }

    /// Takes in a genuine 1-RTT or 0-RTT packet of `size` bytes. Returns whether it was new.
    #[inline]
    pub(super) fn on_opened(
        &mut self,
        datagram: Datagram,
        addressed_as: LocalId,
        opened: Opened<'_>,
        size: usize,
    ) -> Result<bool, TransportError> {
        // RFC 9000 section 12.3.
        if self.path.received.is_duplicate(opened.number) {
            return Ok(false);
        }
        opened.check()?;
        self.qlog.packet_received(self.now, SpaceId::Data, opened.number, size, opened.payload);

        let mut contents = Contents::default();
        for frame in Frames::new(opened.payload) {
            self.on_frame(datagram, addressed_as, frame?, &mut contents)?;
            if self.is_closed() {
                return Ok(true);
            }
        }
        if let Some(sources) =
            self.path.decoder.as_mut().and_then(|decoder| decoder.on_packet(self.now, opened.number))
        {
            self.on_rebuilt(&sources)?;
        }
        if contents.is_refused {
            self.path.received.refuse(opened.number);
        } else {
            let arrival =
                self.path.received.insert(datagram.arrived, opened.number, contents.eliciting, datagram.ecn);
            // RFC 9000 section 9.3.
            if contents.non_probing && arrival.skipped.is_some() {
                self.follow_peer(datagram, addressed_as);
            }
            if self.side.is_server() && arrival.skipped.is_some() {
                self.path.ecn.follow_client(datagram.ecn.is_some());
            }
            self.path.radio.on_heard(arrival);
            self.stats.missed_packets += arrival.skipped.unwrap_or(0);
            self.help_third_party(arrival, opened.payload.len(), contents.eliciting);
            self.path.on_peer_heard(self.now);
        }
        Ok(true)
    }

    #[inline]
    fn on_frame(
        &mut self,
        datagram: Datagram,
        addressed_as: LocalId,
        frame: Frame<'_>,
        contents: &mut Contents,
    ) -> Result<(), TransportError> {
        let (now, is_client) = (self.now, self.side.is_client());
        contents.eliciting |= frame.is_ack_eliciting();
        contents.non_probing |= !frame.is_probing();
        match frame {
            Frame::Stream(range, data) => {
                contents.is_refused |= self.streams.on_stream(now, range, data)?.is_err();
                if let Some(multipath) = &mut self.multipath {
                    multipath.on_stream_frame(now, self.side, self.path.id);
                }
                if let Some(decoder) = self.path.decoder.as_mut().filter(|_| self.path.radio.has_lost()) {
                    decoder.on_stream(range, data);
                }
            }
            Frame::Ack(ack) => self.on_path_ack(datagram.arrived, PathId::FIRST, &ack, contents)?,
            Frame::Multipath(id, frame) => self.on_multipath_frame(datagram.arrived, id, frame, contents)?,
            Frame::Timestamp(at) if self.repair.is_enabled() => contents.timestamp = Some(at),
            Frame::Ping => self.path.decoder.iter_mut().for_each(|decoder| decoder.on_ping()),
            Frame::Parity(body) if let Some(decoder) = &mut self.path.decoder => decoder.on_parity(body),
            Frame::Timestamp(_) | Frame::Parity(_) => {
                return Err(Code::FRAME_ENCODING_ERROR.because("a frame is of a type that was not agreed"));
            }
            Frame::Striping(wish) => self.on_striping(wish)?,
            Frame::Padding => {}
            Frame::ResetStream { id, code, final_size } => {
                self.streams.on_reset(now, id, code, final_size)?
            }
            Frame::StopSending { id, code } => self.streams.on_stop_sending(now, id, code)?,
            Frame::MaxData(limit) => self.streams.on_max_data(limit),
            Frame::MaxStreamData(id, limit) => self.streams.on_max_stream_data(now, id, limit)?,
            Frame::MaxStreams(dir, limit) => self.streams.on_max_streams(dir, limit),
            Frame::DataBlocked(limit) => self.streams.on_data_blocked(limit),
            Frame::StreamDataBlocked(id, limit) => self.streams.on_stream_data_blocked(now, id, limit)?,
            Frame::StreamsBlocked(dir, limit) => self.streams.on_streams_blocked(dir, limit),
            Frame::Crypto { offset, data } => {
                contents.is_refused |= self.on_crypto(SpaceId::Data, offset, data)?.is_err()
            }
            Frame::NewToken(token) => {
                // RFC 9000 section 19.7.
                ensure(is_client, Code::PROTOCOL_VIOLATION, "a client sent NEW_TOKEN")?;
                self.token = (token.len() <= MAX_TOKEN_BYTES).then(|| Bytes::copy_from_slice(token));
                self.has_new_token = true;
                self.has_endpoint_news = true;
            }
            Frame::HandshakeDone => {
                // RFC 9000 section 19.20.
                ensure(is_client, Code::PROTOCOL_VIOLATION, "a client sent HANDSHAKE_DONE")?;
                self.confirm();
            }
            Frame::NewConnectionId { issued, retire_prior_to } => {
                self.on_new_id(PathId::FIRST, issued, retire_prior_to)?
            }
            Frame::RetireConnectionId(sequence) => self.on_retired_id(PathId::FIRST, sequence)?,
            Frame::PathChallenge(data) => self.on_path_challenge(datagram, addressed_as, data),
            Frame::PathResponse(data) => self.on_path_response(data),
            Frame::ConnectionClose { .. } | Frame::ApplicationClose { .. } => _ = self.on_peer_close(frame),
            Frame::ImmediateAck => {
                self.path.received.acknowledge_at_once(now);
                if let Some(multipath) = &mut self.multipath {
                    multipath.on_immediate_ack(self.path.id);
                }
            }
            Frame::AckFrequency(frequency) => {
                self.paths_mut().try_for_each(|path| path.received.on_ack_frequency(frequency))?
            }
        }
        Ok(())
    }

    /// Takes in the packets that parity has rebuilt. They are not acknowledged, so the sender still sees its losses.
    fn on_rebuilt(&mut self, sources: &[Vec<u8>]) -> Result<(), TransportError> {
        for frame in sources.iter().flat_map(|source| Frames::new(source)) {
            if let Ok(Frame::Stream(range, data)) = frame {
                _ = self.streams.on_stream(self.now, range, data)?;
            }
        }
        Ok(())
    }

    /// Our own client says that it takes parity, unless it is set to be standard.
    pub(super) fn has_third_party_client(&self) -> bool {
        self.side.is_server() && !self.repair.sends_parity
    }

    fn help_third_party(&mut self, arrival: Arrival, payload_bytes: usize, eliciting: bool) {
        if !self.has_third_party_client() {
            return self.prompter.rest();
        }
        self.uplink.on_packet(self.now, payload_bytes);
        let rtt = self.path.controller.base_rtt();
        if self.path.sent.oldest().is_some_and(|oldest| self.uplink.is_holding_up(self.now, oldest.at + rtt))
        {
            // What is in flight has most likely arrived, so up to a window more may follow at the same pace.
            self.path.written_off = self.path.written_off.max(self.path.controller.window());
        }
        let at_once =
            self.prompter.on_packet(self.now, arrival, eliciting, self.streams.opened_by_peer(), rtt);
        if !self.repair.is_needed(&self.path.radio) {
            self.prompter.rest();
        } else if at_once {
            self.path.received.acknowledge_at_once(self.now);
        }
    }
}
