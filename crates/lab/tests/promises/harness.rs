//! Two connected ends, either of which may be bare QUIC that the test scripts byte by byte.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use larkwire_h3::quic::{self, Dir, Quic, ReadError};
use larkwire_h3::{Code, Config, Connection, Event, Failure, Field, Recv, StreamId, Timeouts, qpack};
use larkwire_lab::link::LinkSpec;
use larkwire_lab::sim::{Node, Pair, Site};

pub(crate) const DATA: u64 = 0;
pub(crate) const HEADERS: u64 = 1;
pub(crate) const SETTINGS: u64 = 4;
pub(crate) const GOAWAY: u64 = 7;

pub(crate) const SECOND: Duration = Duration::from_secs(1);

pub(crate) fn connect<C: Node, S: Node>() -> Pair<C, S> {
    connect_with(LinkSpec::clean(), Config::client(), Config::server())
}

pub(crate) fn connect_with<C: Node, S: Node>(link: LinkSpec, client: Config, server: Config) -> Pair<C, S> {
    let mut pair = Pair::new(&Site::new(1), &Arc::new(link), 0, client, server, Instant::now());
    pair.dial();
    run(&mut pair, SECOND);
    pair
}

pub(crate) fn run<C: Node, S: Node>(pair: &mut Pair<C, S>, time: Duration) {
    let until = pair.now + time;
    while pair.step(until) {}
}

pub(crate) fn fields(pairs: &[(&str, &str)]) -> Vec<Field> {
    pairs.iter().map(|(name, value)| Field::new(name.to_string(), value.to_string())).collect()
}

pub(crate) fn request(method: &str, extra: &[(&str, &str)]) -> Vec<Field> {
    let pseudo = [(":method", method), (":scheme", "https"), (":authority", "a.example"), (":path", "/")];
    fields(&[&pseudo, extra].concat())
}

pub(crate) fn ok() -> Vec<Field> {
    fields(&[(":status", "200")])
}

pub(crate) fn send<S: Node>(pair: &mut Pair<Connection, S>, head: &[Field], end: bool) -> StreamId {
    let now = pair.now;
    pair.client().unwrap().send_request(now, head, Timeouts::default(), end).unwrap().id
}

pub(crate) fn respond<C: Node>(pair: &mut Pair<C, Connection>, id: StreamId, body: Vec<u8>, end: bool) {
    let now = pair.now;
    let server = pair.server().unwrap();
    server.send_response(now, id, &ok(), false).unwrap();
    server.send_body(now, id, body.into(), end).unwrap();
}

pub(crate) fn events(connection: Option<&mut Connection>) -> Vec<Event> {
    let connection = connection.unwrap();
    std::iter::from_fn(|| connection.poll()).collect()
}

pub(crate) fn heads(connection: Option<&mut Connection>) -> Vec<(StreamId, Vec<Field>)> {
    let head = |event| if let Event::Head { id, fields, .. } = event { Some((id, fields)) } else { None };
    events(connection).into_iter().filter_map(head).collect()
}

pub(crate) fn failures(connection: Option<&mut Connection>) -> Vec<(StreamId, Failure)> {
    let failure = |event| if let Event::Failed { id, failure } = event { Some((id, failure)) } else { None };
    events(connection).into_iter().filter_map(failure).collect()
}

/// All of the body that has arrived, and what came after it.
pub(crate) fn drain(now: Instant, connection: Option<&mut Connection>, id: StreamId) -> (Vec<u8>, Recv) {
    let (connection, mut body) = (connection.unwrap(), Vec::new());
    loop {
        match connection.recv(now, id) {
            Recv::Body(piece) => body.extend(piece),
            other => return (body, other),
        }
    }
}

pub(crate) fn varints(values: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    values.iter().for_each(|&value| quic::put_varint(value, &mut bytes));
    bytes
}

pub(crate) fn frame(kind: u64, payload: &[u8]) -> Vec<u8> {
    [&varints(&[kind, payload.len() as u64]), payload].concat()
}

/// A HEADERS frame that uses no dynamic table.
pub(crate) fn headers(list: &[Field]) -> Vec<u8> {
    let mut block = Vec::new();
    qpack::Encoder::new(0).encode(
        qpack::StreamId(0),
        list,
        qpack::Hints::default(),
        &mut block,
        &mut Vec::new(),
    );
    frame(HEADERS, &block)
}

/// The start of a control stream, with these identifiers and values in its SETTINGS.
pub(crate) fn control(settings: &[u64]) -> Vec<u8> {
    [vec![0], frame(SETTINGS, &varints(settings))].concat()
}

/// Scripting for a bare QUIC end.
pub(crate) trait Script {
    /// Writes as much as flow control allows, and says how much that was.
    fn put(&mut self, id: StreamId, bytes: &[u8]) -> usize;
    fn start(&mut self, dir: Dir, bytes: &[u8]) -> StreamId;
    /// What has arrived on a stream, or the code that it was reset with.
    fn take(&mut self, id: StreamId) -> Result<Vec<u8>, Code>;
    /// The code that the peer closed the connection with.
    fn close_code(&mut self) -> Option<Code>;
}

impl Script for Quic {
    fn put(&mut self, id: StreamId, bytes: &[u8]) -> usize {
        self.write(id, &mut &mut [Bytes::copy_from_slice(bytes)][..]).unwrap_or(0)
    }

    fn start(&mut self, dir: Dir, bytes: &[u8]) -> StreamId {
        let id = self.open(dir).unwrap();
        assert_eq!(self.put(id, bytes), bytes.len());
        id
    }

    fn take(&mut self, id: StreamId) -> Result<Vec<u8>, Code> {
        let mut bytes = Vec::new();
        loop {
            match self.read(id, usize::MAX) {
                Ok(Some(chunk)) => bytes.extend(chunk),
                Ok(None) | Err(ReadError::Blocked) => return Ok(bytes),
                Err(ReadError::Reset(code)) => return Err(code.into()),
            }
        }
    }

    fn close_code(&mut self) -> Option<Code> {
        std::iter::from_fn(|| self.poll()).find_map(|event| match event {
            quic::Event::ConnectionLost { reason: quic::ConnectionError::ApplicationClosed(close) } => {
                Some(close.error_code.into())
            }
            _ => None,
        })
    }
}
