//! A client's attempt to connect, and the four things that a server can do with it (RFC 9000 section 5.2.2).

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use rustls::quic::{Connection, ServerConnection, Version};

use super::token::{RetryState, Token};
use super::{ConnectionHandle, Endpoint};
use crate::cid::ConnectionId;
use crate::coding::put_varints;
use crate::config::Config;
use crate::connection::{Event, Quic};
use crate::ecn::EcnCodepoint;
use crate::error::{ConnectionError, TransportErrorCode as Code};
use crate::frame;
use crate::keys::initial_keys;
use crate::mtu::BASE_MTU;
use crate::packet::{self, Header, Kind, SpaceId, VERSION};
use crate::packet_builder::{HeaderFields, PacketBuilder};
use crate::path::{FourTuple, Transmit};
use crate::stream_id::Side;
use crate::tickets::Ticketer;

/// What is to be done with a datagram.
#[derive(Debug)]
pub enum DatagramEvent {
    /// Give it to this connection's [`Quic::handle_datagram`].
    Connection(ConnectionHandle),
    /// It asks for a new connection.
    NewConnection(Incoming),
    /// Send this answer, which was appended to the buffer.
    Response(Transmit),
}

/// How many attempts may await a decision. More are dropped, and their clients send them again.
const MAX_WAITING: usize = 8192;
/// How much of each is kept. A hello with a post-quantum key takes two datagrams.
const WAITING_BYTES: usize = 4 * 1500;
/// RFC 9000 section 7.2.
const MIN_FIRST_ID_BYTES: usize = 8;

/// Where an attempt comes from, and its datagrams.
pub(super) type Waiting = (FourTuple, Vec<(Option<EcnCodepoint>, Vec<u8>)>);

/// An attempt to connect. Pass it to [`Endpoint::accept`], [`retry`](Endpoint::retry), [`refuse`](Endpoint::refuse)
/// or [`ignore`](Endpoint::ignore), since the endpoint keeps its datagrams until then.
#[derive(Debug)]
#[must_use]
pub struct Incoming {
    path: FourTuple,
    destination: ConnectionId,
    source: ConnectionId,
    /// One that proves its address.
    token: Option<Token>,
    /// What its token carried, whether or not that proves the address.
    cargo: Bytes,
}

/// Why an attempt did not become a connection.
#[derive(Debug)]
pub struct AcceptError {
    /// What was wrong with it, unless it was no genuine packet at all.
    pub cause: Option<ConnectionError>,
    /// What tells the client, which was appended to the buffer.
    pub response: Option<Transmit>,
}

impl Incoming {
    /// Where it came from.
    pub fn remote_address(&self) -> SocketAddr {
        self.path.remote
    }

    /// Whether a token proves that address. If not, the client can be asked to [retry](Endpoint::retry).
    pub fn remote_address_validated(&self) -> bool {
        self.token.is_some()
    }
}

impl Endpoint {
    /// Accepts a connection. Streams may be opened and written at once, and go out with the handshake.
    pub fn accept(
        &mut self,
        incoming: Incoming,
        now: Instant,
        config: &Config,
        out: &mut Vec<u8>,
    ) -> Result<(ConnectionHandle, Quic), Box<AcceptError>> {
        let fail = |cause, response| Box::new(AcceptError { cause, response });
        let datagrams = self.waiting.remove(&incoming.destination).map(|(_, kept)| kept).unwrap_or_default();
        let Some((mut tls, suite)) = self.server.clone() else { return Err(fail(None, None)) };
        let retry = incoming.token.and_then(|token| token.retry);
        let original = retry.map_or(incoming.destination, |retry| retry.original_destination);
        let mut setup = self.setup(Side::Server, incoming.path, suite, original);
        setup.is_validated = incoming.token.is_some_and(|token| !self.used_tokens.is_used(&token));
        setup.retry_source = retry.map(|retry| retry.source);
        if let Some(store) = &self.tickets
            && config.early_data
        {
            setup.ticketer = Ticketer::attach(&mut tls, store, config, incoming.cargo.clone());
        }
        if setup.is_validated {
            setup.capacity = incoming.token.and_then(|token| token.recent_capacity(self.date(now)));
        }
        let local_id = setup.local_id;
        let tls =
            ServerConnection::new(tls, Version::V1, setup.transport_parameters(config)).map_err(|error| {
                let cause = Code::INTERNAL_ERROR.because(error.to_string());
                fail(Some(cause.into()), self.put_close(&incoming, Code::INTERNAL_ERROR, out))
            })?;

        let mut quic = Quic::new(now, config, setup, Box::new(Connection::from(tls)));
        let mut is_genuine = false;
        for (ecn, mut datagram) in datagrams {
            is_genuine |= quic.handle_datagram(now, incoming.path, ecn, &mut datagram);
        }
        self.forerunners.take(incoming.destination, incoming.path, |ecn, datagram| {
            quic.handle_datagram(now, incoming.path, ecn, datagram);
        });
        if !is_genuine || quic.is_closed() {
            let lost = |event| if let Event::ConnectionLost { reason } = event { Some(reason) } else { None };
            let cause = std::iter::from_fn(|| quic.poll()).find_map(lost);
            return Err(fail(cause, quic.poll_transmit(now, std::num::NonZeroUsize::MIN, out)));
        }
        incoming.token.iter().for_each(|token| self.used_tokens.insert(token));
        Ok((self.routes.insert(local_id, Some(incoming.destination)), quic))
    }

    /// Turns a connection away with CONNECTION_REFUSED, which is appended to `out`.
    pub fn refuse(&mut self, incoming: Incoming, out: &mut Vec<u8>) -> Option<Transmit> {
        self.waiting.remove(&incoming.destination);
        self.put_close(&incoming, Code::CONNECTION_REFUSED, out)
    }

    /// Asks the client to prove its address first, with a Retry that is appended to `out` (RFC 9000 section 8.1.2).
    /// A client that has had one takes no other, and is ignored.
    pub fn retry(&mut self, incoming: Incoming, now: Instant, out: &mut Vec<u8>) -> Option<Transmit> {
        self.waiting.remove(&incoming.destination);
        if incoming.token.is_some_and(|token| token.retry.is_some()) {
            return None;
        }
        let (start, source, client) = (out.len(), self.new_id().into(), incoming.path.remote);
        let retry = RetryState { port: client.port(), original_destination: incoming.destination, source };
        let token = Token { retry: Some(retry), ..self.new_token(now, client) };
        self.last_retry = Some(token.issued);
        packet::put_long_header(0x30, VERSION, &incoming.source, &source, out);
        // The client's next packets have this token in place of its own.
        out.extend(self.token_key.seal(&token, &incoming.cargo));
        out.extend_from_slice(packet::retry_tag(&incoming.destination, &out[start..]).as_ref());
        Some(incoming.path.transmit(out.len() - start))
    }

    /// Drops an attempt without an answer.
    pub fn ignore(&mut self, incoming: Incoming) {
        self.waiting.remove(&incoming.destination);
    }

    /// Takes in a datagram that is long enough, and begins with an Initial packet for an ID that is not ours.
    pub(super) fn on_initial(
        &mut self,
        now: Instant,
        path: FourTuple,
        ecn: Option<EcnCodepoint>,
        header: &Header<'_>,
        datagram: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<DatagramEvent> {
        let (destination, source) =
            (ConnectionId::new(header.destination)?, ConnectionId::new(header.source)?);
        if let Some(handle) = self.routes.find_first(&destination) {
            return Some(DatagramEvent::Connection(handle));
        }
        if let Some((first_path, waiting)) = self.waiting.get_mut(&destination) {
            let kept: usize = waiting.iter().map(|(_, datagram)| datagram.len()).sum();
            if path.has_same_remote(first_path) && kept + datagram.len() <= WAITING_BYTES {
                waiting.push((ecn, datagram.to_vec()));
            }
            return None;
        }
        let Kind::Initial { token } = header.kind else { return None };
        if destination.len() < MIN_FIRST_ID_BYTES
            || self.waiting.len() >= MAX_WAITING
            || datagram.len() > WAITING_BYTES
        {
            return None;
        }
        let date = self.date(now);
        let (token, cargo) = self.open_token(token).unzip();
        let proof =
            token.filter(|it| it.proves(date, path.remote, destination) && !self.used_tokens.is_used(it));
        let incoming = Incoming { path, destination, source, token: proof, cargo: cargo.unwrap_or_default() };
        if proof.is_none() && token.is_some_and(|token| token.retry.is_some()) {
            // RFC 9000 section 8.1.2: this client would take no second Retry.
            return self.put_close(&incoming, Code::INVALID_TOKEN, out).map(DatagramEvent::Response);
        }
        self.waiting.insert(destination, (path, vec![(ecn, datagram.to_vec())]));
        Some(DatagramEvent::NewConnection(incoming))
    }

    /// Closes a connection of which no state is kept.
    fn put_close(&mut self, incoming: &Incoming, code: Code, out: &mut Vec<u8>) -> Option<Transmit> {
        let keys = initial_keys(self.server.as_ref()?.1, &incoming.destination, Side::Server).local;
        let (source, record) = (self.new_id(), &mut VecDeque::new());
        let header = HeaderFields::Long {
            space: SpaceId::Initial,
            destination: &incoming.source,
            source: &source,
            token: &[],
        };
        let packet = PacketBuilder::new(out, record, header, (0, None), BASE_MTU.into())?;
        put_varints(&[frame::CONNECTION_CLOSE, code.into(), 0, 0], packet.out);
        let draft = packet.finish();
        draft.seal((&*keys.header, &*keys.packet), out);
        Some(incoming.path.transmit(draft.size))
    }
}
