//! One end of a connection: Larkwire's QUIC layer, or noq as it comes.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use larkwire_lab::sim::Tls;
use larkwire_proto::quic::noq::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use larkwire_proto::quic::{
    Class, Config, ConnectionHandle, DatagramEvent, Dir, Endpoint, EndpointOptions, Event, FourTuple, Quic,
    ReadError, StreamId, noq,
};

const NAME: &str = "edge.example";

/// What runs at an end.
#[derive(Clone)]
pub(crate) enum Stack {
    Larkwire(Config),
    /// noq with its default settings, and so with Cubic.
    Stock,
    /// A noq client with so wide a window that its requests leave all at once, as they do under quinn's BBR.
    Unpaced,
}

pub(crate) enum End {
    Larkwire(Config, Box<Endpoint>, Option<(ConnectionHandle, Box<Quic>)>),
    Stock(Box<noq::Endpoint>, Arc<noq::TransportConfig>, Option<(ConnectionHandle, Box<noq::Connection>)>),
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
            Stack::Stock | Stack::Unpaced => {
                let mut transport = noq::TransportConfig::default();
                if matches!(stack, Stack::Unpaced) {
                    let mut cubic = noq::congestion::CubicConfig::default();
                    cubic.initial_window(10_000_000);
                    transport.congestion_controller_factory(Arc::new(cubic));
                }
                let mut config = noq::EndpointConfig::default();
                config.rng_seed(Some([seed as u8; 32]));
                let crypto = Arc::new(QuicServerConfig::try_from(TLS.server.clone()).unwrap());
                let server = Arc::new(noq::ServerConfig::with_crypto(crypto));
                Self::Stock(
                    noq::Endpoint::new(config.into(), Some(server), true).into(),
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
        match self {
            Self::Larkwire(_, _, live) => live.as_mut().map(|(_, quic)| quic.inner_mut()),
            Self::Stock(_, _, live) => live.as_mut().map(|(_, connection)| &mut **connection),
        }
    }

    pub(crate) fn receive(&mut self, now: Instant, from: SocketAddr, datagram: BytesMut) {
        let (path, buf) = (FourTuple::from_remote(from), &mut Vec::new());
        match self {
            Self::Larkwire(config, endpoint, live) => {
                match (endpoint.handle(now, path, None, datagram, buf), live) {
                    (Some(DatagramEvent::ConnectionEvent(_, event)), Some((_, quic))) => {
                        quic.handle_event(now, event)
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
            Self::Stock(endpoint, _, live) => match (endpoint.handle(now, path, None, datagram, buf), live) {
                (Some(DatagramEvent::ConnectionEvent(_, event)), Some((_, connection))) => {
                    connection.handle_event(event)
                }
                (Some(DatagramEvent::NewConnection(incoming)), live) => {
                    *live = endpoint
                        .accept(incoming, now, buf, None)
                        .ok()
                        .map(|(handle, new)| (handle, new.into()));
                }
                _ => {}
            },
        }
    }

    /// The next few datagrams, in a batch as a socket with segmentation offload would take them.
    pub(crate) fn transmit(&mut self, now: Instant) -> Option<(SocketAddr, Vec<BytesMut>)> {
        match self {
            Self::Larkwire(_, endpoint, Some((handle, quic))) => {
                while let Some(event) = quic.poll_endpoint_events() {
                    endpoint
                        .handle_event(*handle, event)
                        .into_iter()
                        .for_each(|answer| quic.handle_event(now, answer));
                }
            }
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
        let mut buf = Vec::new();
        let transmit =
            either!(self, end => end.poll_transmit(now, NonZeroUsize::new(16).unwrap(), &mut buf))??;
        let datagrams = buf[..transmit.size].chunks(transmit.segment_size.unwrap_or(transmit.size));
        Some((transmit.destination, datagrams.map(BytesMut::from).collect()))
    }

    pub(crate) fn timeout(&mut self) -> Option<Instant> {
        either!(self, end => end.poll_timeout())?
    }

    pub(crate) fn on_timeout(&mut self, now: Instant) {
        either!(self, end => end.handle_timeout(now));
    }

    pub(crate) fn poll(&mut self) -> Option<Event> {
        either!(self, end => end.poll())?
    }

    pub(crate) fn open(&mut self) -> Option<StreamId> {
        match self.quic() {
            Some(quic) => quic.open(Dir::Bi),
            None => self.noq()?.streams().open(Dir::Bi),
        }
    }

    pub(crate) fn accept(&mut self) -> Option<StreamId> {
        match self.quic() {
            Some(quic) => quic.accept(Dir::Bi),
            None => self.noq()?.streams().accept(Dir::Bi),
        }
    }

    pub(crate) fn classify(&mut self, id: StreamId, urgency: Option<u8>, size: u64) {
        if let Some(quic) = self.quic() {
            quic.classify(id, Class::Message { urgency, incremental: false, size: Some(size) });
        }
    }

    /// Returns how much was taken, or `None` if the stream takes no more for now.
    pub(crate) fn write(&mut self, id: StreamId, bytes: Bytes) -> Option<usize> {
        match self.quic() {
            Some(quic) => quic.write(id, &mut &mut [bytes][..]).ok(),
            None => self.noq()?.send_stream(id).write_chunks(&mut &mut [bytes][..]).ok(),
        }
    }

    pub(crate) fn finish(&mut self, id: StreamId) {
        let _ = match self.quic() {
            Some(quic) => quic.finish(id),
            None => self.noq().unwrap().send_stream(id).finish(),
        };
    }

    /// Passes on what has arrived. Returns `Ok` at the stream's end, and else why it stopped.
    pub(crate) fn read(&mut self, id: StreamId, mut take: impl FnMut(&[u8])) -> Result<(), ReadError> {
        if let Some(quic) = self.quic() {
            // Reading a stream that is already forgotten would report its end again.
            quic.inner_mut().recv_stream(id).is_ordered().map_err(|_| ReadError::Blocked)?;
            while let Some(bytes) = quic.read(id, usize::MAX)? {
                take(&bytes);
            }
            return Ok(());
        }
        let mut stream = self.noq().unwrap().recv_stream(id);
        let mut chunks = stream.read(true).map_err(|_| ReadError::Blocked)?;
        while let Some(chunk) = chunks.next(usize::MAX)? {
            take(&chunk.bytes);
        }
        Ok(())
    }
}

static TLS: LazyLock<Tls> = LazyLock::new(|| {
    #[expect(deprecated, reason = "a post-quantum key exchange would only make the tests slower")]
    let provider = rustls::crypto::ring::default_provider();
    Tls::new(NAME, provider.into(), &[])
});
