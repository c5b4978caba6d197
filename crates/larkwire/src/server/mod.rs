//! Signatures only, until the HTTP/3 state machine exists.
#![allow(missing_docs, unused)]
use crate::{Body, BoxError, net::Socket, tls::ServerTls};
use bytes::Bytes;
use http::{Request, Response};
use std::{io, net::SocketAddr, time::Duration};
use tower_service::Service;

#[derive(Clone, Copy, Debug)]
pub struct Peer {
    pub addr: SocketAddr,
    pub protocol: Protocol,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Http3,
    Http2,
    Http1,
}
#[derive(Clone, Copy, Debug)]
pub struct Rejected;
#[derive(Clone, Debug)]
pub struct Interim;
impl Interim {
    pub fn send(&self, response: Response<()>) {
        todo!()
    }
}
#[derive(Debug)]
pub struct Builder;
#[derive(Debug)]
pub struct Listener;
#[derive(Debug)]
pub struct Server;
impl Builder {
    pub fn workers(self, workers: usize) -> Self {
        self
    }
    pub fn tcp(self, tcp: bool) -> Self {
        self
    }
    pub fn memory_budget(self, bytes: usize) -> Self {
        self
    }
    pub fn edge_id(self, id: u16) -> Self {
        self
    }
    pub fn extra_settings(self, settings: Vec<(u64, u64)>) -> Self {
        self
    }
    pub fn bind(self, addr: SocketAddr) -> io::Result<Listener> {
        todo!()
    }
    pub fn serve_on<S, B>(self, socket: Box<dyn Socket>, addr: SocketAddr, service: S) -> io::Result<Server>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>, Future: Send>
            + Clone
            + Send
            + 'static,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        todo!()
    }
}
impl Listener {
    pub fn local_addr(&self) -> SocketAddr {
        todo!()
    }
    pub fn serve<S, B>(self, service: S) -> io::Result<Server>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + Send + 'static,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
    {
        todo!()
    }
    pub fn serve_each<S, B>(self, make: impl Fn(usize) -> S + Send + Sync + 'static) -> io::Result<Server>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
    {
        todo!()
    }
}
impl Server {
    pub fn builder(tls: ServerTls) -> Builder {
        Builder
    }
    pub fn local_addr(&self) -> SocketAddr {
        todo!()
    }
    pub fn set_tls(&self, tls: ServerTls) {
        todo!()
    }
    pub fn set_extra_settings(&self, settings: Vec<(u64, u64)>) {
        todo!()
    }
    pub async fn drain(&self, grace: Duration) {
        todo!()
    }
}
