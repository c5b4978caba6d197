//! The server behind a request, for the OkHttp interceptor, whose app may trust less than the client does.

use std::sync::Weak;

use larkwire::client::{self, CheckPeer, ForeignHost};

use crate::{RequestError, runtime};

/// The server at the other end of a connection.
#[derive(Clone, PartialEq, Eq, uniffi::Record)]
pub struct Peer {
    /// The name that its certificate is valid for.
    pub name: String,
    /// Its IP address.
    pub ip: String,
    /// Its port.
    pub port: i32,
    /// The chain that it presented, in DER, its own certificate first.
    pub certificates: Vec<Vec<u8>>,
}

/// For the bindings' own use.
#[uniffi::export(callback_interface)]
pub trait PeerCheck: Send + Sync {
    /// Why the request must not go to `peer`, or nothing if it may. It may block.
    fn objection(&self, peer: Peer) -> Option<String>;
}

impl From<client::Peer> for Peer {
    fn from(peer: client::Peer) -> Self {
        Self {
            name: peer.name,
            ip: peer.address.ip().to_string(),
            port: peer.address.port().into(),
            certificates: peer.certificates.iter().map(|certificate| certificate.to_vec()).collect(),
        }
    }
}

/// Runs a `question` about `request`. That of a latest value ends as the request would, when a newer one comes.
pub(crate) async fn ask<F>(
    request: http::Request<larkwire::Body>,
    question: impl FnOnce(http::Request<()>) -> F,
) -> Result<Option<Peer>, RequestError>
where
    F: Future<Output = Result<Option<Peer>, RequestError>> + Send + 'static,
{
    let mut request = request.map(drop);
    let latest = request.extensions_mut().remove::<client::Latest>();
    let answer = question(request);
    match latest {
        Some(latest) => runtime::run(async move { latest.prepare(answer).await? }).await,
        None => runtime::run(answer).await,
    }
}

/// The server that `request` would go to, unless that is an edge which does not speak for its host.
pub(crate) async fn of(
    client: &larkwire::Client,
    request: &http::Request<()>,
) -> Result<Option<Peer>, RequestError> {
    unless_foreign(client.peer(request).await)
}

pub(crate) fn unless_foreign(
    found: Result<client::Peer, larkwire::Error>,
) -> Result<Option<Peer>, RequestError> {
    match found {
        Ok(peer) => Ok(Some(peer.into())),
        Err(error) if error.cause().is::<ForeignHost>() => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Accepts a server with the certificates of `accepted`, and asks about any other.
///
/// To ask `others`, or to drop it, is a call into the app's language. Neither is for the network's thread.
pub(crate) fn check(accepted: Peer, others: Weak<dyn PeerCheck>) -> CheckPeer {
    CheckPeer::new(move |peer| {
        let (peer, others) = (Peer::from(peer), others.clone());
        let is_accepted = peer.certificates == accepted.certificates;
        async move {
            if is_accepted {
                return Ok(());
            }
            let ask = move || others.upgrade().map(|others| others.objection(peer));
            match tokio::task::spawn_blocking(ask).await?.ok_or("the call was released")? {
                Some(objection) => Err(objection.into()),
                None => Ok(()),
            }
        }
    })
}
