//! What an app can see of a request's attempts before they leave: their server, and their handle.

use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;

use super::context::Context;
use super::link::Link;
use super::navigator::Target;
use crate::deadline::Deadline;
use crate::payment::Handle;
use crate::{BoxError, Error, ErrorKind, Outcome};

/// The server at the other end of a connection. The client's own trust has accepted it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Peer {
    /// The name that its certificate is valid for.
    pub name: String,
    /// Where it was reached.
    pub address: SocketAddr,
    /// The chain that it presented, its own certificate first.
    pub certificates: Vec<CertificateDer<'static>>,
}

impl Peer {
    pub(super) fn of(link: &Link, context: &Context) -> Self {
        Self::new(&link.target, link.certificates(), context)
    }

    pub(super) fn new(
        target: &Target,
        certificates: Vec<CertificateDer<'static>>,
        context: &Context,
    ) -> Self {
        let name = context.server_name.as_deref().unwrap_or(&target.host.name).to_owned();
        Self { name, address: target.address, certificates }
    }
}

/// A request extension that is asked about each server before anything of the request goes there.
///
/// It is for requests that need more trust than their client does. An error ends the request as [`ErrorKind::Tls`].
#[derive(Clone)]
pub struct CheckPeer(Arc<dyn Fn(Peer) -> BoxFuture<'static, Result<(), BoxError>> + Send + Sync>);

impl CheckPeer {
    /// The time that `check` takes counts towards the request's deadline.
    pub fn new<F>(check: impl Fn(Peer) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<(), BoxError>> + Send + 'static,
    {
        Self(Arc::new(move |peer| Box::pin(check(peer))))
    }
}

/// Runs the request's [`CheckPeer`], if it has one.
pub(super) async fn check(
    check: Option<&CheckPeer>,
    peer: impl FnOnce() -> Peer,
    deadline: tokio::time::Instant,
) -> Result<(), Error> {
    let Some(CheckPeer(check)) = check else { return Ok(()) };
    let unsent = |kind, cause| Error::new(Outcome::NotProcessed, kind, cause);
    match Box::pin(Deadline::at(deadline).bound(check(peer()))).await {
        Some(verdict) => verdict.map_err(|cause| unsent(ErrorKind::Tls, cause)),
        None => Err(unsent(ErrorKind::Timeout, "the server was not checked before the deadline".into())),
    }
}

/// A request extension that keeps the handle of a payment whose future is dropped. Keep a clone of it.
#[derive(Clone, Debug, Default)]
pub struct SentHandle(Arc<Mutex<Option<Handle>>>);

impl SentHandle {
    /// The handle of the latest attempt, if that had a key. It is final once the request has ended or been dropped.
    pub fn get(&self) -> Option<Handle> {
        self.0.lock().clone()
    }

    pub(super) fn note(&self, handle: &Handle) {
        *self.0.lock() = Some(handle.clone());
    }
}
