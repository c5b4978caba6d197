//! Signatures only, until the HTTP/3 state machine exists.
#![allow(missing_docs, unused)]
use crate::{
    Body, Error,
    net::{Network, Udp},
    tls::ClientTls,
};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub head: Duration,
    pub body_stall: Duration,
}
#[derive(Clone, Copy, Debug)]
pub struct HeaderBytes {
    pub raw: usize,
    pub encoded: usize,
}
#[derive(Clone, Debug)]
pub struct ConnectOptions {
    pub tls: ClientTls,
    pub network: Arc<dyn Network>,
    pub handshake_timeout: Duration,
}
impl ConnectOptions {
    pub fn new(tls: ClientTls) -> Self {
        Self { tls, network: Arc::new(Udp), handshake_timeout: Duration::from_secs(10) }
    }
}
#[derive(Clone, Debug)]
pub struct Connection;
impl Connection {
    pub async fn connect(
        remote: SocketAddr,
        server_name: &str,
        options: &ConnectOptions,
    ) -> Result<Self, Error> {
        todo!()
    }
    pub fn send(
        &self,
        request: http::Request<Body>,
    ) -> impl Future<Output = Result<http::Response<Body>, Error>> + Send + use<> {
        async { todo!() }
    }
    pub async fn closed(&self) -> Error {
        todo!()
    }
    pub async fn going_away(&self) {
        todo!()
    }
    pub fn is_closed(&self) -> bool {
        todo!()
    }
    pub fn is_going_away(&self) -> bool {
        todo!()
    }
    pub fn silent_for(&self) -> Duration {
        todo!()
    }
    pub fn rtt(&self) -> Duration {
        todo!()
    }
    pub fn peer_setting(&self, id: u64) -> Option<u64> {
        todo!()
    }
    pub fn rebind(&self) -> io::Result<()> {
        todo!()
    }
    pub fn ping(&self) {
        todo!()
    }
    pub fn close(&self) {
        todo!()
    }
    pub fn remote_addr(&self) -> SocketAddr {
        todo!()
    }
    pub fn open_requests(&self) -> usize {
        todo!()
    }
}
