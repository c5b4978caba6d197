//! Drives TLS, and takes up the keys and parameters that it yields (RFC 9001 section 4, RFC 9000 section 7).

use std::sync::Arc;

use bytes::Bytes;
use rustls::AlertDescription;
use rustls::quic::{Keys, Suite};

use super::Quic;
use super::early_data::ZeroRtt;
use crate::ack::MIN_ACK_DELAY;
use crate::cid::{ACTIVE_IDS, ConnectionId, LocalId, ResetToken};
use crate::config::{Config, SecondPath};
use crate::congestion::Capacity;
use crate::ecn::EcnCodepoint;
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::Control;
use crate::keys::{OneRttKeys, initial_keys};
use crate::mtu::MtuDiscovery;
use crate::packet::SpaceId;
use crate::path::{BackOff, FourTuple};
use crate::path_id::PathId;
use crate::release::Release;
use crate::space::{CryptoStream, Space};
use crate::stream::TooFragmented;
use crate::stream_id::Side;
use crate::tickets::Ticketer;
use crate::time::{Span, Time};
use crate::tls::NewKeys;
use crate::transport_parameters::TransportParameters;

/// What is kept of the peer's transport parameters.
pub(super) struct Peer {
    pub(super) is_larkwire: bool,
    pub(super) release: Option<Release>,
    pub(super) has_portable_tickets: bool,
    pub(super) ack_delay_exponent: u8,
    pub(super) takes_ack_frequency: bool,
    pub(super) allows_migration: bool,
    /// It is a server that can send bulk data on two paths.
    pub(super) stripes: bool,
    /// The highest path ID that it allows, if both ends have offered multipath.
    pub(super) max_path_id: Option<PathId>,
    /// What the two ends have settled on.
    pub(super) second_path: SecondPath,
}

/// How far ahead of what TLS has read a CRYPTO frame may reach (RFC 9000 section 7.5).
const CRYPTO_BUFFER_BYTES: u64 = 16 * 1024;
/// Milliseconds before each early resend of either end's first flight. The first leaves time for most links to answer.
const FLIGHT_GAPS: &[u16] = &[170, 40, 80, 160, 320];
/// The same after [`Quic::hurry_handshake`].
const HURRIED_HELLO_GAPS: &[u16] = &[1, 7, 24, 138, 40, 80, 160];
/// The same after [`Quic::ease_handshake`].
const EASED_HELLO_GAPS: &[u16] = &[400, 400, 400];
/// The same for [`Config::urgent_handshake`]: two copies at once, and few for a stalled link to hold.
const URGENT_HELLO_GAPS: &[u16] = &[8, 24, 150, 320];
/// The same for a server whose client has repeated its hello.
const REPEATED_FLIGHT_GAPS: &[u16] = &[0, 24, 130, 160, 320];
/// A probe's second datagram (RFC 9002 section 6.2.4). An urgent handshake has none, as its link may have stalled.
const PROBE_GAPS: &[u16] = &[40];
/// The client's Finished is a few dozen bytes, and every request waits behind it.
const FINISHED_GAPS: &[u16] = &[4, 12, 32, 120, 40, 80, 160];

/// What the endpoint decides of a new connection.
pub(crate) struct Setup {
    pub(crate) side: Side,
    pub(crate) path: FourTuple,
    /// A token has proved the client's address.
    pub(crate) is_validated: bool,
    pub(crate) seed: [u8; 32],
    pub(crate) initial_suite: Suite,
    pub(crate) local_id: LocalId,
    pub(crate) reset_token: ResetToken,
    /// The destination of the client's very first packet, and the source of the Retry that answered it.
    pub(crate) original_destination: ConnectionId,
    pub(crate) retry_source: Option<ConnectionId>,
    /// What a client's Initial packets carry.
    pub(crate) token: Bytes,
    /// Present on a server that takes early data.
    pub(crate) ticketer: Option<Arc<Ticketer>>,
    /// What a server's token says that it measured of the path.
    pub(crate) capacity: Option<Capacity>,
}

/// What a connection keeps until its handshake is confirmed.
pub(super) struct Handshake {
    pub(super) setup: Setup,
    /// Initial and Handshake, while they have keys.
    pub(super) levels: [Option<Level>; 2],
    pub(super) zero_rtt: ZeroRtt,
    /// The space whose messages TLS is to read, and to write.
    reading: SpaceId,
    writing: SpaceId,
    /// The source ID of the peer's first genuine packet.
    pub(super) peer_source: Option<ConnectionId>,
    pub(super) has_peer_answered: bool,
    /// A client knows that the server has validated its address (RFC 9002 section 6.2.2.1).
    pub(super) is_validated_by_peer: bool,
    /// Packets that came before their keys, each with its arrival.
    pub(super) early: Vec<(Time, Option<EcnCodepoint>, Vec<u8>)>,
    /// When the last ack-eliciting packet left, or the last timeout fired.
    pub(super) sent_at: Time,
    /// What is left of repair's timetable for the present flight, and whether it has just called for a resend.
    pub(super) gaps: &'static [u16],
    pub(super) is_repairing: bool,
    /// The timetable that each probe timeout starts.
    pub(super) probe_gaps: &'static [u16],
    /// The most that the handshake's packets may have in flight (RFC 9002 section 7.2).
    pub(super) window: u64,
    offers_multipath: bool,
}

pub(super) struct Level {
    pub(super) keys: Keys,
    pub(super) space: Space,
    /// An ack-eliciting packet must leave, even with no data.
    pub(super) probes: bool,
    pub(super) forgeries: u64,
}

impl Level {
    /// These keys have no successor, so once they are spent the handshake times out (RFC 9001 section 6.6).
    pub(super) fn can_seal(&self) -> bool {
        self.space.sent.next_number() < self.keys.local.packet.confidentiality_limit()
    }
}

impl Setup {
    pub(crate) fn transport_parameters(&self, config: &Config) -> Vec<u8> {
        let is_server = self.side.is_server();
        let parameters = TransportParameters {
            max_idle_timeout: Span::from(config.idle_timeout).as_micros() / 1000,
            initial_max_data: config.connection_window.into(),
            initial_max_stream_data_bidi_local: config.first_stream_credit(),
            initial_max_stream_data_bidi_remote: config.first_stream_credit(),
            initial_max_stream_data_uni: config.first_stream_credit(),
            initial_max_streams_bidi: config.bidi_streams.into(),
            initial_max_streams_uni: config.uni_streams.into(),
            active_connection_id_limit: ACTIVE_IDS,
            timestamps: config.repair.into(),
            plain_larkwire: (!config.repair && !config.anonymous).into(),
            release: if is_server || config.anonymous { 0 } else { Release::CURRENT.number() },
            portable_tickets: (self.ticketer.is_some() && !config.anonymous).into(),
            min_ack_delay: Some(MIN_ACK_DELAY.as_micros()),
            initial_max_path_id: config.multipath.then_some(PathId::INITIAL_MAX.into()),
            always_copies: (!is_server && config.second_path == SecondPath::Always).into(),
            stripes: (is_server && config.multipath && !config.anonymous).into(),
            initial_source_id: Some(self.local_id.into()),
            original_destination_id: is_server.then_some(self.original_destination),
            retry_source_id: self.retry_source,
            reset_token: is_server.then_some(self.reset_token),
            ..TransportParameters::default()
        };
        parameters.encode()
    }

    /// RFC 9001 section 5.2.
    pub(super) fn initial_keys(&self) -> Keys {
        initial_keys(self.initial_suite, &self.retry_source.unwrap_or(self.original_destination), self.side)
    }
}

impl Level {
    fn new(keys: Keys) -> Option<Self> {
        Some(Self { keys, space: Space::new(), probes: false, forgeries: 0 })
    }
}

impl Handshake {
    pub(super) fn level(&mut self, id: SpaceId) -> Option<&mut Level> {
        self.levels.get_mut(id as usize)?.as_mut()
    }

    /// Whether the keys for a space are still to come.
    pub(super) fn awaits(&self, id: SpaceId) -> bool {
        id > self.reading
    }
}

impl Quic {
    pub(super) fn start_handshake(&mut self, config: &Config, setup: Setup) {
        self.local_ids.issue(PathId::FIRST, setup.local_id, setup.reset_token);
        self.path.peer_ids.current = setup.original_destination;
        let (gaps, probe_gaps): (&[u16], &[u16]) = match (config.repair, config.urgent_handshake) {
            (false, _) => (&[], &[]),
            (true, false) => (FLIGHT_GAPS, PROBE_GAPS),
            (true, true) => (URGENT_HELLO_GAPS, &[]),
        };
        self.handshake = Some(Box::new(Handshake {
            levels: [Level::new(setup.initial_keys()), None],
            zero_rtt: ZeroRtt::None,
            setup,
            reading: SpaceId::Initial,
            writing: SpaceId::Initial,
            peer_source: None,
            has_peer_answered: false,
            is_validated_by_peer: self.side.is_server(),
            early: Vec::new(),
            sent_at: self.now,
            gaps,
            is_repairing: false,
            probe_gaps,
            window: config.initial_window.into(),
            offers_multipath: config.multipath,
        }));
        self.write_tls().expect("no keys come before the peer is heard");
        if self.side.is_client() && config.early_data {
            self.offer_early_data(config);
        }
    }

    /// Has a new client with repair on send its hello four times within 32 ms, since someone waits for the connection.
    ///
    /// Each that arrives lets the server send 3.6 kB more (RFC 9000 section 8.1), so a long chain needs no round trip
    /// of its own, and few losses do. It costs about 8 kB (journal/two-round-trips.md).
    pub fn hurry_handshake(&mut self) {
        self.set_hello_gaps(HURRIED_HELLO_GAPS);
    }

    /// Has it repeat its hello only once that is surely lost, since nobody waits for the connection.
    pub fn ease_handshake(&mut self) {
        self.set_hello_gaps(EASED_HELLO_GAPS);
    }

    fn set_hello_gaps(&mut self, gaps: &'static [u16]) {
        if let Some(handshake) = &mut self.handshake
            && self.side.is_client()
            && handshake.gaps == FLIGHT_GAPS
        {
            handshake.gaps = gaps;
        }
    }

    pub(super) fn crypto_mut(&mut self, id: SpaceId) -> Option<&mut CryptoStream> {
        match id {
            SpaceId::Data => Some(&mut self.crypto),
            _ => Some(&mut self.handshake.as_mut()?.level(id)?.space.crypto),
        }
    }

    pub(super) fn on_crypto(
        &mut self,
        id: SpaceId,
        offset: u64,
        data: &[u8],
    ) -> Result<Result<(), TooFragmented>, TransportError> {
        let is_current = id == self.handshake.as_ref().map_or(SpaceId::Data, |handshake| handshake.reading);
        let Some(assembler) = self.crypto_mut(id).map(CryptoStream::assembler) else {
            return Ok(Ok(()));
        };
        let ahead = (offset + data.len() as u64).saturating_sub(assembler.read_offset());
        let is_repeated_hello = id == SpaceId::Initial && !is_current && offset == 0;
        // RFC 9001 section 4.1.3.
        ensure(is_current || ahead == 0, Code::PROTOCOL_VIOLATION, "TLS data came under keys that are past")?;
        ensure(
            ahead <= CRYPTO_BUFFER_BYTES,
            Code::CRYPTO_BUFFER_EXCEEDED,
            "TLS data is too far out of order",
        )?;
        let taken = assembler.insert(offset, data);
        let (messages, has_gaps) = (assembler.take(assembler.peek().len()), assembler.has_gaps());
        if !messages.is_empty() {
            self.read_tls(id, &messages)?;
            let has_moved_on = self.handshake.as_ref().is_some_and(|handshake| handshake.reading != id);
            ensure(
                !(has_moved_on && has_gaps),
                Code::PROTOCOL_VIOLATION,
                "TLS data is left under keys that are past",
            )?;
        }
        // RFC 9002 section 6.2.3. It happens once, and only before the first resend.
        if is_repeated_hello
            && self.side.is_server()
            && !self.repair.paused
            && let Some(handshake) = self.handshake.as_mut().filter(|it| it.gaps == FLIGHT_GAPS)
        {
            handshake.gaps = REPEATED_FLIGHT_GAPS;
        }
        Ok(taken)
    }

    /// RFC 9001 sections 4.1.2 and 4.9.2.
    pub(super) fn confirm(&mut self) {
        let Some(handshake) = self.handshake.take() else { return };
        self.path.contact.on_progress();
        self.has_endpoint_news = true;
        if self.side.is_server() {
            self.tls = None;
            self.token = handshake.setup.ticketer.and_then(|ticketer| ticketer.take_cargo());
            self.control.push(Control::HandshakeDone);
            if let Some(rtt) = self.path.rtt.measured_min() {
                self.path.controller.confirm_path(self.now, rtt.as_secs_f64());
            }
        }
        if self.peer.takes_ack_frequency {
            self.control.push(Control::AckFrequency);
        }
        self.announce_striping();
    }

    fn read_tls(&mut self, id: SpaceId, messages: &[u8]) -> Result<(), TransportError> {
        let Some(tls) = self.tls.as_mut().filter(|_| self.side.is_client() || !self.established) else {
            // RFC 9001 sections 4.4 and 6.
            return Err(Code::tls_alert(AlertDescription::UnexpectedMessage)
                .because("TLS data follows the handshake"));
        };
        let space = match id {
            SpaceId::Initial => rustls::quic::Space::Initial,
            SpaceId::Handshake => rustls::quic::Space::Handshake,
            SpaceId::Data => rustls::quic::Space::ApplicationData,
        };
        tls.read(space, messages)?;
        let has_finished = !tls.is_handshaking();
        self.write_tls()?;
        if let Some(handshake) = self.handshake.as_mut().filter(|_| has_finished && !self.established) {
            (self.established, self.announces_connected, handshake.reading) = (true, true, SpaceId::Data);
            handshake.gaps = if self.repair.is_enabled() { FINISHED_GAPS } else { &[] };
        }
        Ok(())
    }

    /// Queues what TLS has to say, each message under the keys of its time.
    fn write_tls(&mut self) -> Result<(), TransportError> {
        loop {
            let mut messages = Vec::new();
            let change = self.tls.as_mut().and_then(|tls| tls.write(&mut messages));
            let writing = self.handshake.as_ref().map_or(SpaceId::Data, |handshake| handshake.writing);
            if let Some(crypto) = self.crypto_mut(writing) {
                crypto.write(messages);
            }
            let Some((change, handshake)) = change.zip(self.handshake.as_mut()) else { return Ok(()) };
            match change {
                NewKeys::Handshake(keys) => {
                    handshake.levels[SpaceId::Handshake as usize] = Level::new(keys);
                    (handshake.reading, handshake.writing) = (SpaceId::Handshake, SpaceId::Handshake);
                }
                NewKeys::OneRtt(keys, next) => {
                    handshake.writing = SpaceId::Data;
                    self.take_peer_parameters()?;
                    self.keys = Some(OneRttKeys::new(keys, next));
                }
            }
        }
    }

    fn take_peer_parameters(&mut self) -> Result<(), TransportError> {
        // RFC 9001 section 8.2.
        let encoded = self.tls.as_ref().and_then(|tls| tls.peer_parameters());
        let missing =
            || Code::tls_alert(AlertDescription::MissingExtension).because("no transport parameters");
        let peer = TransportParameters::decode(self.side.peer(), encoded.ok_or_else(missing)?)?;
        // RFC 9000 section 7.3.
        let is_authentic = self.handshake.as_ref().is_some_and(|handshake| {
            let Setup { original_destination, retry_source, .. } = handshake.setup;
            peer.initial_source_id == handshake.peer_source
                && (self.side.is_server()
                    || (peer.original_destination_id, peer.retry_source_id)
                        == (Some(original_destination), retry_source))
        });
        ensure(
            is_authentic,
            Code::TRANSPORT_PARAMETER_ERROR,
            "the connection IDs differ from those in the packets",
        )?;

        // RFC 10069 section 2.1.
        let offers_multipath = self.handshake.as_ref().is_some_and(|handshake| handshake.offers_multipath);
        let max_path_id = if offers_multipath { peer.initial_max_path_id } else { None };
        let can_tell_paths = max_path_id.is_none() || peer.initial_source_id.is_some_and(|id| !id.is_empty());
        ensure(can_tell_paths, Code::PROTOCOL_VIOLATION, "a peer with an empty ID offered multipath")?;

        self.path.peer_ack_delay = Span::from_millis(peer.max_ack_delay);
        self.peer = Peer {
            is_larkwire: peer.timestamps == 1 || peer.plain_larkwire == 1,
            release: Release::from_number(peer.release),
            has_portable_tickets: peer.portable_tickets == 1,
            ack_delay_exponent: peer.ack_delay_exponent as u8,
            takes_ack_frequency: peer.min_ack_delay.is_some(),
            allows_migration: !peer.disable_active_migration,
            stripes: peer.stripes == 1 && max_path_id.is_some(),
            max_path_id: max_path_id.map(|id| PathId(id as u32)),
            second_path: match (self.side, peer.always_copies) {
                (Side::Server, 1) => SecondPath::Always,
                _ => self.peer.second_path,
            },
        };
        // Only Larkwire asks for timestamps.
        self.path.back_off = if peer.timestamps == 1 { BackOff::Bounded } else { BackOff::Doubling };
        self.idle.limit_to(Span::from_millis(peer.max_idle_timeout));
        self.path.mtu = MtuDiscovery::new(peer.max_udp_payload_size.try_into().unwrap_or(u16::MAX));
        self.settle_early_data(&peer)?;
        self.local_ids.supply(peer.active_connection_id_limit);
        (self.path.peer_ids.reset_token, self.has_endpoint_news) = (peer.reset_token, true);
        if peer.timestamps == 1 && self.repair.is_enabled() {
            self.path.received.send_timestamps();
        }
        peer.preferred_id.map_or(Ok(()), |id| self.path.peer_ids.add(id, 0))
    }
}
