//! An HTTP/1.1 backend that the test plays byte by byte. Only health probes are answered for it.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;

use super::soon;

/// A port that refuses connections, and that no other test can take.
pub(crate) struct Vacancy {
    pub(crate) url: String,
    socket: TcpSocket,
}

pub(crate) struct Mock {
    pub(crate) url: String,
    exchanges: mpsc::UnboundedReceiver<Exchange>,
    shared: Arc<Shared>,
    listener: socket2::Socket,
}

struct Shared {
    exchanges: mpsc::UnboundedSender<Exchange>,
    requests: AtomicUsize,
    healthy: AtomicBool,
}

/// A request whose head has been read. Dropping it closes the connection.
pub(crate) struct Exchange {
    pub(crate) head: Vec<u8>,
    /// Whether an earlier request came on the same connection.
    pub(crate) reused: bool,
    stream: BufReader<TcpStream>,
    shared: Arc<Shared>,
}

impl Vacancy {
    pub(crate) fn new() -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        Self { url: format!("http://{}", socket.local_addr().unwrap()), socket }
    }

    pub(crate) fn listen(self) -> Mock {
        let listener = self.socket.listen(128).unwrap();
        let (sender, exchanges) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared { exchanges: sender, requests: 0.into(), healthy: true.into() });
        let twin = socket2::SockRef::from(&listener).try_clone().unwrap();
        let mock = Mock { url: self.url, exchanges, shared: shared.clone(), listener: twin };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(read_head(BufReader::new(stream), false, shared.clone()));
            }
        });
        mock
    }
}

impl Mock {
    pub(crate) fn start() -> Self {
        Vacancy::new().listen()
    }

    pub(crate) async fn next(&mut self) -> Exchange {
        soon("a request at the backend", self.exchanges.recv()).await.unwrap()
    }

    /// From now on its port refuses connections.
    pub(crate) fn stop_listening(&self) {
        self.listener.shutdown(std::net::Shutdown::Both).unwrap();
    }

    /// Answers every request from now on with `text`.
    pub(crate) fn always(&mut self, text: &'static str) {
        let mut exchanges = self.take_exchanges();
        tokio::spawn(async move {
            while let Some(exchange) = exchanges.recv().await {
                exchange.ok(text).await;
            }
        });
    }

    pub(crate) fn take_exchanges(&mut self) -> mpsc::UnboundedReceiver<Exchange> {
        std::mem::replace(&mut self.exchanges, mpsc::unbounded_channel().1)
    }

    /// How many requests have come, probes aside.
    pub(crate) fn requests(&self) -> usize {
        self.shared.requests.load(SeqCst)
    }

    /// An unhealthy backend answers its health path with 503, and other probes not at all.
    pub(crate) fn set_healthy(&self, healthy: bool) {
        self.shared.healthy.store(healthy, SeqCst);
    }
}

impl Exchange {
    /// The request line and the header lines.
    pub(crate) fn lines(&self) -> Vec<String> {
        String::from_utf8_lossy(&self.head).trim_end().lines().map(String::from).collect()
    }

    /// Reads up to and including `end`.
    pub(crate) async fn read_until(&mut self, end: &str) -> String {
        let mut read = Vec::new();
        while !read.ends_with(end.as_bytes()) {
            read.push(soon(end, self.stream.read_u8()).await.unwrap());
        }
        String::from_utf8(read).unwrap()
    }

    pub(crate) async fn write(&mut self, bytes: impl AsRef<[u8]>) {
        soon("the edge reading", self.stream.write_all(bytes.as_ref())).await.unwrap();
    }

    /// Tells whether the edge still listens.
    pub(crate) async fn try_write(&mut self, bytes: impl AsRef<[u8]>) -> bool {
        self.stream.write_all(bytes.as_ref()).await.is_ok()
    }

    /// Reads a body of declared length. Closing with one unread would reset the connection.
    pub(crate) async fn body(&mut self) -> Vec<u8> {
        let lines = self.lines();
        let length = lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        soon("a whole body", self.stream.read_exact(&mut body)).await.unwrap();
        body
    }

    /// Reads the body, writes `response` and waits for the next request. Returns the body.
    pub(crate) async fn respond(mut self, response: impl AsRef<[u8]>) -> Vec<u8> {
        let body = self.body().await;
        self.write(response).await;
        tokio::spawn(read_head(self.stream, true, self.shared));
        body
    }

    pub(crate) async fn ok(self, text: &str) -> Vec<u8> {
        self.respond(format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{text}", text.len())).await
    }

    /// Gives what has the connection drop every packet from then on.
    pub(crate) fn silencer(&self) -> impl Fn() + use<> {
        const RETURN: u16 = 0x06;
        let socket = socket2::SockRef::from(self.stream.get_ref()).try_clone().unwrap();
        move || socket.attach_filter(&[socket2::SockFilter::new(RETURN, 0, 0, 0)]).unwrap()
    }

    /// Ends the connection as a close with unread bytes does.
    pub(crate) fn reset(self) {
        socket2::SockRef::from(self.stream.get_ref()).set_linger(Some(std::time::Duration::ZERO)).unwrap();
    }

    /// Closes the backend's side, and returns all that the edge sends until it closes its own.
    pub(crate) async fn shut_down(mut self) -> Vec<u8> {
        self.stream.shutdown().await.unwrap();
        self.rest().await
    }

    /// Waits until the edge closes the connection.
    pub(crate) async fn closed(self) {
        self.was_reset().await;
    }

    /// The same, and returns what came until then.
    pub(crate) async fn rest(mut self) -> Vec<u8> {
        let mut rest = Vec::new();
        soon("the connection closing", self.stream.read_to_end(&mut rest)).await.ok();
        rest
    }

    /// The same, and tells whether it did so with a reset.
    pub(crate) async fn was_reset(mut self) -> bool {
        soon("the connection closing", self.stream.read_to_end(&mut Vec::new())).await.is_err()
    }
}

async fn read_head(mut stream: BufReader<TcpStream>, reused: bool, shared: Arc<Shared>) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if stream.read_until(b'\n', &mut head).await.unwrap_or(0) == 0 {
            return;
        }
    }
    let healthy = shared.healthy.load(SeqCst);
    if head.starts_with(b"GET /health ") || (healthy && head.starts_with(b"OPTIONS / ")) {
        let status = if healthy { 200 } else { 503 };
        stream.write_all(format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n").as_bytes()).await.ok();
    } else if head.starts_with(b"OPTIONS / ") {
        stream.read_u8().await.ok();
    } else {
        shared.requests.fetch_add(1, SeqCst);
        shared.exchanges.send(Exchange { head, reused, stream, shared: shared.clone() }).ok();
    }
}
