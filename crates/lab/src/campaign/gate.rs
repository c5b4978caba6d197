//! A backend inside the campaign's own process, which can hold one chosen request at a chosen step.
//!
//! That is how a fault lands at an exact point of a payment with no hook in the edge.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH};
use http::{Request, Response, StatusCode};
use http_body::Frame;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use super::waiting::within;
use crate::backend::{self, Backend};

/// The start of every path that the edges route here.
pub(super) const PREFIX: &str = "/probe";
/// A token that is answered with 401 before anything runs.
pub(super) const EXPIRED_TOKEN: &str = "Bearer expired";

/// The backend, and a gate for each path that it expects.
pub(super) struct Gatehouse {
    pub(super) address: SocketAddr,
    backend: Arc<Backend>,
    gates: Mutex<HashMap<String, Arc<Gate>>>,
}

/// Where a request is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hold {
    Nowhere,
    BeforeExecution,
    AfterExecution,
    MidBody,
}

/// Holds the requests for one path until it is opened.
pub(super) struct Gate {
    pub(super) path: String,
    hold: Hold,
    reached: SetOnce<()>,
    /// Whether the request that was held goes on. Later ones always do.
    passes: SetOnce<bool>,
    executions: AtomicU32,
}

impl Gatehouse {
    pub(super) fn start(backend: Backend) -> anyhow::Result<Arc<Self>> {
        let listener = backend::listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let this = Arc::new(Self {
            address: listener.local_addr()?,
            backend: backend.into(),
            gates: Mutex::default(),
        });
        let gatehouse = this.clone();
        tokio::spawn(backend::serve_with(
            listener,
            vec![tokio::runtime::Handle::current()],
            CancellationToken::new(),
            move |request| gatehouse.clone().admit(request),
        ));
        Ok(this)
    }

    /// A gate on a new path.
    pub(super) fn gate(&self, hold: Hold) -> Arc<Gate> {
        let mut gates = self.gates.lock();
        let path = format!("{PREFIX}/{}", gates.len());
        let (reached, passes) = (SetOnce::new(), SetOnce::new());
        let gate =
            Arc::new(Gate { path: path.clone(), hold, reached, passes, executions: AtomicU32::new(0) });
        gates.insert(path, gate.clone());
        gate
    }

    async fn admit(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> anyhow::Result<Response<UnsyncBoxBody<Bytes, Infallible>>> {
        if request.headers().get(AUTHORIZATION).is_some_and(|token| token == EXPIRED_TOKEN) {
            return Ok(Response::builder()
                .status(StatusCode::UNAUTHORIZED)
                .body(Full::default().boxed_unsync())?);
        }
        let gate = self.gates.lock().get(request.uri().path()).cloned().context("no gate has this path")?;
        // An edge may send the body only once it is asked for, and a held request must need nothing more of its edge.
        let (head, body) = request.into_parts();
        let request = Request::from_parts(head, Full::new(body.collect().await?.to_bytes()));
        ensure!(gate.pass(Hold::BeforeExecution).await, "the request was lost");
        let (mut head, body) = self.backend.clone().execute(request).await?.into_parts();
        gate.executions.fetch_add(1, Ordering::Relaxed);
        gate.pass(Hold::AfterExecution).await;

        let mut rest = body.collect().await?.to_bytes();
        head.headers.insert(CONTENT_LENGTH, rest.len().into());
        let first_half = std::future::ready(rest.split_to(rest.len() / 2));
        let second_half = async move {
            gate.pass(Hold::MidBody).await;
            rest
        };
        let frames =
            stream::once(first_half).chain(stream::once(second_half)).map(|half| Ok(Frame::data(half)));
        Ok(Response::from_parts(head, StreamBody::new(frames).boxed_unsync()))
    }
}

impl Gate {
    /// Waits until a request is held.
    pub(super) async fn reached(&self) -> anyhow::Result<()> {
        within("the payment to reach the backend", self.reached.wait()).await.copied()
    }

    /// Lets the request go on.
    pub(super) fn open(&self) {
        let _ = self.passes.set(true);
    }

    /// Drops a request held before its execution, as if it had never left the edge.
    pub(super) fn lose(&self) {
        let _ = self.passes.set(false);
    }

    pub(super) fn executions(&self) -> u32 {
        self.executions.load(Ordering::Relaxed)
    }

    async fn pass(&self, step: Hold) -> bool {
        if step != self.hold || self.passes.initialized() {
            return true;
        }
        let _ = self.reached.set(());
        *self.passes.wait().await
    }
}
