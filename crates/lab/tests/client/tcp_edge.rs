//! An edge's HTTP/2 side. The real one needs real sockets, so hyper stands in for it.

use std::convert::Infallible;
use std::future::{poll_fn, ready};
use std::pin::Pin;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::{Request, Response};
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo};
use larkwire::naming::DIRECT_H2;
use larkwire::payment::{QUERY, STAMP, Stamp, VERDICT, Verdict};
use larkwire::server::Rejected;
use larkwire::tls::ServerTls;
use larkwire::{Body, order};
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub(crate) trait Handler:
    Fn(Request<Body>) -> BoxFuture<'static, Response<Body>> + Clone + Send + 'static
{
}

impl<F: Fn(Request<Body>) -> BoxFuture<'static, Response<Body>> + Clone + Send + 'static> Handler for F {}

#[derive(Clone, Default)]
pub(crate) struct TcpEdge {
    /// What it answers a query with. Over HTTP/3 its settings say that.
    pub(crate) stamp: Arc<Mutex<Option<Stamp>>>,
    draining: CancellationToken,
    connections: TaskTracker,
}

impl TcpEdge {
    pub(crate) fn serve(
        &self,
        mut accepted: UnboundedReceiver<DuplexStream>,
        tls: &ServerTls,
        handler: impl Handler,
    ) {
        let (edge, acceptor) = (self.clone(), TlsAcceptor::from(tls.config(&[DIRECT_H2, b"h2"])));
        tokio::spawn(async move {
            while let Some(Some(stream)) = edge.draining.run_until_cancelled(accepted.recv()).await {
                let (stream, handler, this) = (acceptor.accept(stream), handler.clone(), edge.clone());
                edge.connections.spawn(async move {
                    if let Ok(stream) = stream.await {
                        this.connection(stream, handler).await;
                    }
                });
            }
        });
    }

    fn connection(self, stream: TlsStream<DuplexStream>, handler: impl Handler) -> BoxFuture<'static, ()> {
        let mut draining = Box::pin(self.draining.clone().cancelled_owned().fuse());
        let service = hyper::service::service_fn(move |request: Request<Incoming>| {
            self.answer(request.map(Body::new), &handler).map(Ok::<_, Infallible>)
        });
        let mut connection =
            Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(stream), service);
        Box::pin(poll_fn(move |cx| {
            if draining.poll_unpin(cx).is_ready() {
                Pin::new(&mut connection).graceful_shutdown();
            }
            connection.poll_unpin(cx).map(drop)
        }))
    }

    fn answer(&self, request: Request<Body>, handler: &impl Handler) -> BoxFuture<'static, Response<Body>> {
        let own = |status| Response::builder().status(status);
        if order::asks_for_time(&request) {
            let micros = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
            return Box::pin(ready(own(204).header(order::TIME, micros).body(Body::empty()).unwrap()));
        }
        if request.headers().get(QUERY).is_some_and(|query| query != "status") {
            let head = self.stamp.lock().iter().fold(own(204), |head, stamp| head.header(STAMP, *stamp));
            return Box::pin(ready(head.body(Body::empty()).unwrap()));
        }
        Box::pin(handler(request).map(move |answer| {
            match answer.extensions().get::<Rejected>() {
                Some(_) => own(503)
                    .header(VERDICT, Verdict::Unavailable)
                    .header("larkwire-shedding", "?1")
                    .body(Body::empty())
                    .unwrap(),
                None => answer,
            }
        }))
    }

    pub(crate) async fn drain(&self) {
        self.draining.cancel();
        self.connections.close();
        self.connections.wait().await;
    }
}
