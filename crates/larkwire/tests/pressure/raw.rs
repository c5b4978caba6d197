//! Clients that write their bytes by hand.

use std::time::Duration;

use larkwire::Server;
use larkwire::server::Builder;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::support::*;

pub(crate) const MIB: usize = 1 << 20;
pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(crate) const GET: &[u8] = b"\x82\x87\x84\x01\x01a";
pub(crate) const POST: &[u8] = b"\x83\x87\x84\x01\x01a";
pub(crate) const DATA: u8 = 0;
pub(crate) const HEADERS: u8 = 1;
pub(crate) const RST_STREAM: u8 = 3;
pub(crate) const PING: u8 = 6;
pub(crate) const GOAWAY: u8 = 7;
pub(crate) const END_STREAM: u8 = 1;
pub(crate) const END_HEADERS: u8 = 4;

pub(crate) type Stream = TlsStream<TcpStream>;

/// A server with one worker, on loopback.
pub(crate) struct Edge {
    pub(crate) identity: Identity,
    pub(crate) server: Server,
}

pub(crate) struct Frame {
    pub(crate) kind: u8,
    pub(crate) flags: u8,
    pub(crate) stream: u32,
    pub(crate) payload: Vec<u8>,
}

impl Edge {
    pub(crate) fn start(service: Handler, configure: impl FnOnce(Builder) -> Builder) -> Self {
        let identity = Identity::new();
        let builder = configure(Server::builder(identity.server()).workers(1));
        Self { identity, server: builder.bind(ANY_PORT).unwrap().serve(service).unwrap() }
    }

    /// The kernel takes little on its behalf.
    pub(crate) async fn try_dial(&self, alpn: &[u8]) -> std::io::Result<Stream> {
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(16 * 1024)?;
        socket.set_nodelay(true)?;
        let stream = socket.connect(self.server.local_addr()).await?;
        TlsConnector::from(self.identity.client().config(&[alpn]))
            .connect(NAME.try_into().unwrap(), stream)
            .await
    }

    pub(crate) async fn http1(&self) -> Stream {
        self.try_dial(b"http/1.1").await.unwrap()
    }

    /// Each stream starts with `window`, and the connection with 64 KiB.
    pub(crate) async fn http2(&self, window: u32) -> Stream {
        let mut stream = self.try_dial(b"h2").await.unwrap();
        let settings = frame(4, 0, 0, &[&[0, 4], &window.to_be_bytes()[..]].concat());
        send(&mut stream, &[PREFACE, &settings].concat()).await;
        stream
    }

    /// Returns once the server takes no more connections.
    pub(crate) async fn is_draining(&self) {
        until("the port to close", || std::net::TcpStream::connect(self.server.local_addr()).is_err()).await;
    }
}

pub(crate) fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

pub(crate) fn request(stream: u32) -> Vec<u8> {
    frame(HEADERS, END_STREAM | END_HEADERS, stream, GET)
}

pub(crate) fn credit(stream: u32, bytes: u32) -> Vec<u8> {
    frame(8, 0, stream, &bytes.to_be_bytes())
}

pub(crate) fn cancel(stream: u32) -> Vec<u8> {
    frame(RST_STREAM, 0, stream, &[0, 0, 0, 8])
}

/// The IDs of a client's first so many streams.
pub(crate) fn streams(count: usize) -> impl Iterator<Item = u32> + Clone {
    (1..).step_by(2).take(count)
}

/// `count` fields of 3,837 bytes each, as a limit counts them. Only the `first` block spells one out.
pub(crate) fn large_fields(count: usize, first: bool) -> Vec<u8> {
    let entry = [&b"\x40\x05x-tag\x7f\xd9\x1c"[..], &[b'x'; 3800]].concat();
    [if first { entry } else { vec![0xbe] }, vec![0xbe; count - 1]].concat()
}

/// Says whether the connection took it.
pub(crate) async fn send(stream: &mut Stream, bytes: &[u8]) -> bool {
    stream.write_all(bytes).await.is_ok() && stream.flush().await.is_ok()
}

pub(crate) async fn next_frame(stream: &mut (impl AsyncRead + Unpin)) -> Option<Frame> {
    let mut header = [0; 9];
    stream.read_exact(&mut header).await.ok()?;
    let [a, b, c, kind, flags, id @ ..] = header;
    let mut payload = vec![0; u32::from_be_bytes([0, a, b, c]) as usize];
    stream.read_exact(&mut payload).await.ok()?;
    Some(Frame { kind, flags, stream: u32::from_be_bytes(id), payload })
}

/// The next frame of this kind, unless the connection ends first.
pub(crate) async fn next_of(stream: &mut Stream, kind: u8) -> Option<Frame> {
    loop {
        let frame = next_frame(stream).await?;
        if frame.kind == kind {
            return Some(frame);
        }
    }
}

/// The head of an HTTP/1.1 response, or as much as came.
pub(crate) async fn read_head(stream: &mut Stream) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n")
        && let Ok(byte) = stream.read_u8().await
    {
        head.push(byte.into());
    }
    head
}
