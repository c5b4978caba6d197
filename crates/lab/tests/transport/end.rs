//! One end of a connection: Larkwire's QUIC, or noq as it comes.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use larkwire_h3::quic::{
    Class, Config, ConnectionError, ConnectionHandle, DatagramEvent, Dir, Endpoint, EndpointOptions, Event,
    FourTuple, Quic, ReadError, StreamEvent, StreamId, VarInt,
};
use larkwire_lab::sim::Tls;
use noq_proto as noq;
use noq_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};

const NAME: &str = "edge.example";

/// What runs at an end.
#[derive(Clone)]
pub(crate) enum Stack {
    Larkwire(Config),
    /// noq with its default settings, and so with Cubic.
    Stock,
    /// A noq client with so wide a window that its requests leave all at once, as they do under quinn's BBR.
    Unpaced,
    /// noq with multipath turned on.
    Multipath,
}

pub(crate) enum End {
    Larkwire(Config, Box<Endpoint>, Option<(ConnectionHandle, Box<Quic>)>),
    Stock(
        Box<noq::Endpoint>,
        Arc<noq::TransportConfig>,
        Option<(noq::ConnectionHandle, Box<noq::Connection>)>,
    ),
}

/// Evaluates `$body` on the connection of either kind, if there is one.
macro_rules! either {
    ($end:expr, $connection:ident => $body:expr) => {
        match $end {
            End::Larkwire(_, _, live) => live.as_mut().map(|(_, $connection)| $body),
            End::Stock(_, _, live) => live.as_mut().map(|(_, $connection)| $body),
        }
    };
}

impl End {
    pub(crate) fn new(stack: Stack, seed: u64) -> Self {
        match stack {
            Stack::Larkwire(config) => {
                let options = EndpointOptions { seed: Some(seed), ..EndpointOptions::default() };
                Self::Larkwire(config, Endpoint::new(options, Some(TLS.server.clone())).unwrap().into(), None)
            }
            Stack::Stock | Stack::Unpaced | Stack::Multipath => {
                let mut transport = noq::TransportConfig::default();
                if matches!(stack, Stack::Unpaced) {
                    let mut cubic = noq::congestion::CubicConfig::default();
                    cubic.initial_window(10_000_000);
                    transport.congestion_controller_factory(Arc::new(cubic));
                }
                let mut config = noq::EndpointConfig::default();
                config.rng_seed(Some([seed as u8; 32]));
                let crypto = Arc::new(QuicServerConfig::try_from(TLS.server.clone()).unwrap());
                let mut server = noq::ServerConfig::with_crypto(crypto);
                if matches!(stack, Stack::Multipath) {
                    transport.max_concurrent_multipath_paths(16);
                    server.transport_config(transport.clone().into());
                }
                Self::Stock(
                    noq::Endpoint::new(config.into(), Some(server.into()), true).into(),
                    transport.into(),
                    None,
                )
            }
        }
    }

    pub(crate) fn dial(&mut self, now: Instant, to: SocketAddr, name: Option<&str>) {
        let name = name.unwrap_or(NAME);
        match self {
            Self::Larkwire(config, endpoint, live) => {
                let (handle, quic) = endpoint.connect(now, config, TLS.client.clone(), to, name).unwrap();
                *live = Some((handle, quic.into()));
            }
            Self::Stock(endpoint, transport, live) => {
                let mut config =
                    noq::ClientConfig::new(Arc::new(QuicClientConfig::try_from(TLS.client.clone()).unwrap()));
                config.transport_config(transport.clone());
                let (handle, connection) = endpoint.connect(now, config, to, name).unwrap();
                *live = Some((handle, connection.into()));
            }
        }
    }

    pub(crate) fn quic(&mut self) -> Option<&mut Quic> {
        if let Self::Larkwire(_, _, Some((_, quic))) = self { Some(quic) } else { None }
    }

    pub(crate) fn noq(&mut self) -> Option<&mut noq::Connection> {
        if let Self::Stock(_, _, Some((_, connection))) = self { Some(connection) } else { None }
    }

    pub(crate) fn receive(&mut self, now: Instant, from: SocketAddr, datagram: BytesMut) {
        self.receive_at(now, from, None, datagram);
    }

    pub(crate) fn receive_at(
        &mut self,
        now: Instant,
        from: SocketAddr,
        local_ip: Option<IpAddr>,
        mut datagram: BytesMut,
    ) {
        let (path, buf) = (FourTuple::new(from, local_ip), &mut Vec::new());
        match self {
            Self::Larkwire(config, endpoint, live) => {
                match (endpoint.handle(now, path, None, &datagram, buf), live) {
                    (Some(DatagramEvent::Connection(_)), Some((_, quic))) => {
                        quic.handle_datagram(now, path, None, &mut datagram);
                    }
                    (Some(DatagramEvent::NewConnection(incoming)), live @ None) => {
                        *live = endpoint
                            .accept(incoming, now, config, buf)
                            .ok()
                            .map(|(handle, quic)| (handle, quic.into()));
                    }
                    (Some(DatagramEvent::NewConnection(incoming)), Some(_)) => endpoint.ignore(incoming),
                    _ => {}
                }
            }
            Self::Stock(endpoint, _, live) => {
                match (endpoint.handle(now, noq::FourTuple::new(from, local_ip), None, datagram, buf), live) {
                    (Some(noq::DatagramEvent::ConnectionEvent(_, event)), Some((_, connection))) => {
                        connection.handle_event(event)
                    }
                    (Some(noq::DatagramEvent::NewConnection(incoming)), live) => {
                        *live = endpoint
                            .accept(incoming, now, buf, None)
                            .ok()
                            .map(|(handle, new)| (handle, new.into()));
                    }
                    _ => {}
                }
            }
        }
    }

    /// The next few datagrams, in a batch as a socket with segmentation offload would take them.
    pub(crate) fn transmit(&mut self, now: Instant) -> Option<(SocketAddr, Vec<BytesMut>)> {
        self.transmit_from(now).map(|(_, to, datagrams)| (to, datagrams))
    }

    pub(crate) fn transmit_from(
        &mut self,
        now: Instant,
    ) -> Option<(Option<IpAddr>, SocketAddr, Vec<BytesMut>)> {
        match self {
            Self::Larkwire(_, endpoint, Some((handle, quic))) => endpoint.update(now, *handle, quic),
            Self::Stock(endpoint, _, Some((handle, connection))) => {
                while let Some(event) = connection.poll_endpoint_events() {
                    endpoint
                        .handle_event(*handle, event)
                        .into_iter()
                        .for_each(|answer| connection.handle_event(answer));
                }
            }
            _ => {}
        }
        let (mut buf, batch) = (Vec::new(), NonZeroUsize::new(16).unwrap());
        let (from, to, size, segment_size) = either!(self, end => {
            end.poll_transmit(now, batch, &mut buf).map(|it| (it.src_ip, it.destination, it.size, it.segment_size))
        })??;
        Some((from, to, buf[..size].chunks(segment_size.unwrap_or(size)).map(BytesMut::from).collect()))
    }

    pub(crate) fn timeout(&mut self) -> Option<Instant> {
        either!(self, end => end.poll_timeout())?
    }

    pub(crate) fn on_timeout(&mut self, now: Instant) {
        either!(self, end => end.handle_timeout(now));
    }

    pub(crate) fn poll(&mut self) -> Option<Event> {
        if let Some(quic) = self.quic() {
            return quic.poll();
        }
        let connection = self.noq()?;
        std::iter::from_fn(|| connection.poll()).find_map(|event| {
            Some(Event::Stream(match event {
                noq::Event::Connected => return Some(Event::Connected),
                noq::Event::ConnectionLost { reason } => {
                    assert!(matches!(reason, noq::ConnectionError::TimedOut), "{reason}");
                    return Some(Event::ConnectionLost { reason: ConnectionError::TimedOut });
                }
                noq::Event::Stream(noq::StreamEvent::Opened { .. }) => StreamEvent::Opened { dir: Dir::Bi },
                noq::Event::Stream(noq::StreamEvent::Readable { id }) => {
                    StreamEvent::Readable { id: ours(id) }
                }
                noq::Event::Stream(noq::StreamEvent::Writable { id }) => {
                    StreamEvent::Writable { id: ours(id) }
                }
                _ => return None,
            }))
        })
    }

    pub(crate) fn open(&mut self) -> Option<StreamId> {
        match self.quic() {
            Some(quic) => quic.open(Dir::Bi),
            None => self.noq()?.streams().open(noq::Dir::Bi).map(ours),
        }
    }

    pub(crate) fn accept(&mut self) -> Option<StreamId> {
        match self.quic() {
            Some(quic) => quic.accept(Dir::Bi),
            None => self.noq()?.streams().accept(noq::Dir::Bi).map(ours),
        }
    }

    pub(crate) fn classify(&mut self, id: StreamId, urgency: Option<u8>, size: u64) {
        if let Some(quic) = self.quic() {
            quic.classify(
                id,
                Class::Message { urgency, incremental: false, size: Some(size), in_burst: false },
            );
        }
    }

    /// Returns how much was taken, or `None` if the stream takes no more for now.
    pub(crate) fn write(&mut self, id: StreamId, bytes: Bytes) -> Option<usize> {
        match self.quic() {
            Some(quic) => quic.write(id, &mut &mut [bytes][..]).ok(),
            None => self.noq()?.send_stream(theirs(id)).write_chunks(&mut &mut [bytes][..]).ok(),
        }
    }

    pub(crate) fn finish(&mut self, id: StreamId) {
        match self.quic() {
            Some(quic) => _ = quic.finish(id),
            None => _ = self.noq().unwrap().send_stream(theirs(id)).finish(),
        }
    }

    /// Passes on what has arrived. Returns `Ok` at the stream's end, and else why it stopped.
    pub(crate) fn read(&mut self, id: StreamId, mut take: impl FnMut(&[u8])) -> Result<(), ReadError> {
        if let Some(quic) = self.quic() {
            while let Some(bytes) = quic.read(id, usize::MAX)? {
                take(&bytes);
            }
            return Ok(());
        }
        let mut stream = self.noq().unwrap().recv_stream(theirs(id));
        let mut chunks = stream.read(true).map_err(|_| ReadError::Blocked)?;
        while let Some(chunk) = chunks.next(usize::MAX).map_err(|_| ReadError::Blocked)? {
            take(&chunk.bytes);
        }
        Ok(())
    }
}

fn ours(id: noq::StreamId) -> StreamId {
    VarInt::from_u64(id.into()).unwrap().into()
}

fn theirs(id: StreamId) -> noq::StreamId {
    noq::VarInt::from_u64(id.into()).unwrap().into()
}

static TLS: LazyLock<Tls> = LazyLock::new(|| {
    #[expect(deprecated, reason = "a post-quantum key exchange would only make the tests slower")]
    let provider = rustls::crypto::ring::default_provider();
    Tls::new(NAME, provider.into(), &[])
});
