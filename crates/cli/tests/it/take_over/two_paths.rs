//! A take-over as a phone on two networks meets it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::{fs, io};

use http::Method;
use larkwire::Client;
use larkwire::client::{DeviceNetwork, Metering, SecondPath};
use larkwire::net::{Datagram, Network, Socket, Transmit, UdpSocket};

use super::site::{Site, payment, request, until};
use crate::ANY_PORT;

#[derive(Clone, Debug, Default)]
struct Radio {
    is_dead: Arc<AtomicBool>,
    has_heard: Arc<AtomicBool>,
}

struct RadioSocket(Radio, UdpSocket);

impl Network for Radio {
    fn open(&self, _: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(RadioSocket(self.clone(), UdpSocket::new(std::net::UdpSocket::bind(ANY_PORT)?)?)))
    }
}

impl Socket for RadioSocket {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        if self.0.is_dead.load(Relaxed) {
            return Poll::Pending;
        }
        ready!(self.1.poll_recv(cx, out))?;
        self.0.has_heard.store(true, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        if self.0.is_dead.load(Relaxed) { Poll::Ready(Ok(())) } else { self.1.poll_send(cx, transmit) }
    }
}

#[tokio::test]
async fn the_old_edge_answers_on_the_second_path_and_the_new_one_is_reached_there() {
    for second_path in [SecondPath::WhenLate, SecondPath::Always] {
        let (site, _first) = Site::new("workers = 3").await;
        let root = fs::read(site.stage.root()).unwrap();
        let builder = Client::builder().edge(site.address).server_name("localhost").root_pem(root);
        let client = builder.tcp_fallback(false).second_path(second_path).build().unwrap();
        let wi_fi = Radio::default();
        let cellular = Radio::default();
        client.set_networks([
            DeviceNetwork::new("wi-fi", Metering::Unmetered, Arc::new(wi_fi.clone())),
            DeviceNetwork::new("cellular", Metering::Metered, Arc::new(cellular.clone())),
        ]);
        let runs_once = async |request| {
            assert_eq!(client.send(request).await.unwrap().into_body().bytes(1024).await.unwrap(), "1");
        };
        let release = async {
            until("both run", || ["/held/write", "/held/pay"].map(|path| site.backend.count(path)) == [1, 1])
                .await;
            until("a second path", || cellular.has_heard.load(Relaxed)).await;
            fs::write(site.stage.file("secret"), [7; 40]).unwrap();
            let new_edge = site.take_over("new", "workers = 2\nsecret_file = 'secret'").await.unwrap();
            wi_fi.is_dead.store(true, Relaxed);
            site.backend.release.cancel();
            new_edge
        };
        let (_new_edge, (), ()) = tokio::join!(
            release,
            runs_once(request(Method::POST, "/held/write")),
            runs_once(payment("/held/pay"))
        );
        runs_once(request(Method::POST, "/later")).await;
    }
}
