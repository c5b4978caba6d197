//! `client_silence` tells a backend that a phone has gone.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use larkwire::net::{Datagram, Network, Socket, Transmit, Udp};
use larkwire::{ConnectOptions, Connection};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::support::{Exchange, Site, client_tls, get, soon, with};

const EVENTS: &str = "HTTP/1.1 200 \r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n";

/// UDP that sends nothing once the phone has gone.
#[derive(Clone, Debug, Default)]
struct Radio(Arc<AtomicBool>);

struct Muted(Box<dyn Socket>, Radio);

impl Network for Radio {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(Muted(Udp.open(remote)?, self.clone())))
    }
}

impl Socket for Muted {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.0.poll_recv(cx, out)
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        if self.1.0.load(Relaxed) { Poll::Ready(Ok(())) } else { self.0.poll_send(cx, transmit) }
    }
}

async fn assert_lasts_until_gone(exchange: Exchange, go: impl FnOnce()) {
    let mut closed = Box::pin(exchange.closed());
    assert!(timeout(Duration::from_secs(5), &mut closed).await.is_err(), "the phone is only quiet");
    go();
    closed.await;
}

#[tokio::test]
async fn over_http3_a_stream_closes_once_its_phone_has_gone_with_or_without_its_head() {
    let closes = async |head: &str| {
        let (site, mut backend) = Site::with_mock("client_silence = '2s'").await;
        let radio = Radio::default();
        let mut options = ConnectOptions::new(client_tls(site.folder.path()));
        options.network = Arc::new(radio.clone());
        let phone = Connection::connect(site.phone.remote_addr(), "localhost", &options).await.unwrap();
        let _response = tokio::spawn(phone.send(with(get("/offers"), &[("accept", "text/event-stream")])));
        let mut exchange = backend.next().await;
        exchange.write(head).await;
        assert_lasts_until_gone(exchange, || radio.0.store(true, Relaxed)).await;
    };
    tokio::join!(closes(EVENTS), closes(""));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn over_tcp_a_stream_closes_once_its_phone_has_gone() {
    let (site, mut backend) = Site::with_mock("client_silence = '2s'").await;
    let mut phone = subscribe_over_tcp(&site).await;
    let mut exchange = backend.next().await;
    exchange.write(EVENTS).await;
    phone.read_u8().await.unwrap();
    let drop_all = [socket2::SockFilter::new(0x06, 0, 0, 0)];
    let go = || socket2::SockRef::from(phone.get_ref().0).attach_filter(&drop_all).unwrap();
    assert_lasts_until_gone(exchange, go).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn over_tcp_so_does_one_whose_phone_had_fallen_behind() {
    let (site, mut backend) = Site::with_mock("client_silence = '2s'").await;
    let _phone = subscribe_over_tcp(&site).await;
    let mut exchange = backend.next().await;
    exchange.write(EVENTS).await;
    let comment = format!("1000\r\n:{}\n\r\n", " ".repeat(0x1000 - 2));
    soon("the stream's close", async { while exchange.try_write(&comment).await {} }).await;
}

async fn subscribe_over_tcp(site: &Site) -> TlsStream<TcpStream> {
    let tls = TlsConnector::from(client_tls(site.folder.path()).config(&[b"http/1.1"]));
    let tcp = TcpStream::connect(site.phone.remote_addr()).await.unwrap();
    let mut phone = tls.connect("localhost".try_into().unwrap(), tcp).await.unwrap();
    let request = "GET /offers HTTP/1.1\r\nhost: api.test\r\naccept: text/event-stream\r\n\r\n";
    phone.write_all(request.as_bytes()).await.unwrap();
    phone
}
