//! One kind of client for all three protocols.

use bytes::Bytes;
use http::{Request, Response};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use larkwire::payment::Verdict;
use larkwire::server::Protocol;
use larkwire::{Body, BoxError, Connection, Outcome};

use crate::raw::Edge;

pub(crate) const PROTOCOLS: [Protocol; 3] = [Protocol::Http3, Protocol::Http2, Protocol::Http1];

/// One connection.
pub(crate) enum Phone {
    Http3(Connection),
    Http2(http2::SendRequest<Body>),
    Http1(http1::SendRequest<Body>),
}

/// What a client can tell of a request that got no whole response from the service.
#[derive(Debug, PartialEq)]
pub(crate) enum Failure {
    NotProcessed,
    Unknown,
}

impl Edge {
    pub(crate) async fn try_phone(&self, protocol: Protocol) -> Result<Phone, BoxError> {
        Ok(match protocol {
            Protocol::Http3 => Phone::Http3(self.identity.connect(self.server.local_addr()).await?),
            Protocol::Http2 => {
                let stream = TokioIo::new(self.try_dial(b"h2").await?);
                let (sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
                tokio::spawn(connection);
                Phone::Http2(sender)
            }
            _ => {
                let stream = TokioIo::new(self.try_dial(b"http/1.1").await?);
                let (sender, connection) = http1::handshake(stream).await?;
                tokio::spawn(connection);
                Phone::Http1(sender)
            }
        })
    }

    pub(crate) async fn phone(&self, protocol: Protocol) -> Phone {
        self.try_phone(protocol).await.unwrap()
    }
}

impl Phone {
    /// Another handle, if the protocol runs requests side by side.
    pub(crate) fn share(&self) -> Option<Self> {
        match self {
            Self::Http3(connection) => Some(Self::Http3(connection.clone())),
            Self::Http2(sender) => Some(Self::Http2(sender.clone())),
            Self::Http1(_) => None,
        }
    }

    pub(crate) async fn send(&mut self, request: Request<Body>) -> Result<Response<Body>, Failure> {
        let sent = match self {
            Self::Http3(connection) => {
                return connection.send(request).await.map_err(|error| match error.outcome() {
                    Outcome::NotProcessed => Failure::NotProcessed,
                    _ => Failure::Unknown,
                });
            }
            Self::Http2(sender) => sender.try_send_request(request).await,
            Self::Http1(sender) => {
                sender.ready().await.map_err(|_| Failure::NotProcessed)?;
                sender.try_send_request(request).await
            }
        };
        let response = sent.map_err(|mut error| {
            let is_unsent = error.take_message().is_some();
            let error = error.into_error();
            let cause = std::error::Error::source(&error).and_then(|it| it.downcast_ref::<h2::Error>());
            let is_refused = cause.is_some_and(|it| it.is_go_away() && it.is_remote());
            if is_unsent || is_refused { Failure::NotProcessed } else { Failure::Unknown }
        })?;
        match Verdict::from_headers(response.headers()) {
            Some(Verdict::Unavailable) => Err(Failure::NotProcessed),
            _ => Ok(response.map(Body::new)),
        }
    }

    pub(crate) async fn fetch(&mut self, request: Request<Body>) -> Result<Bytes, Failure> {
        self.send(request).await?.into_body().bytes(usize::MAX).await.map_err(|_| Failure::Unknown)
    }

    /// The same in a task of its own, which keeps the connection until it ends.
    pub(crate) fn spawn(mut self, request: Request<Body>) -> tokio::task::JoinHandle<Result<Bytes, Failure>> {
        tokio::spawn(async move { self.fetch(request).await })
    }
}
