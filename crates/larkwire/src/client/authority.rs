//! Which hosts an edge speaks for: those that its certificate names (RFC 9110 section 4.3.3), and those that the app lists.

use std::time::Duration;

use http::Uri;
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tokio::time::Instant;

use super::backoff::doubled;
use super::context::Context;
use super::link::Link;
use super::navigator::Target;
use crate::{Connection, Error, ErrorKind, Outcome};

/// How long a certificate is taken to be current. An app may ask for foreign hosts all the time, so this doubles with
/// each handshake, from the first of these to the second.
const CURRENT: [Duration; 2] = [Duration::from_secs(300), Duration::from_secs(3600)];

/// A request extension that lists this request's host, as [`Builder::edge_host`](super::Builder::edge_host) does for all.
#[derive(Clone, Copy, Debug)]
pub struct EdgeHost;

/// The [cause](Error::cause) of a request that was kept from an edge, since that edge does not speak for its host.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the certificate of the edge {edge} does not name {host}: if the edges serve that host, add it to their \
     certificate or list it among the client's edge hosts, and if not, use a client with no edges"
)]
pub struct ForeignHost {
    host: String,
    edge: String,
}

/// A host as a request's URI or the app's list has it, in the form that is compared.
pub(super) fn name_of(host: &str) -> Option<ServerName<'static>> {
    let host = host.trim_matches(['[', ']']);
    ServerName::try_from(host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase()).ok()
}

/// Whether to see if the edge has a newer certificate than `link` shows. A resumed session shows that of its first handshake.
pub(super) fn is_worth_a_handshake(link: &Link, context: &Context) -> bool {
    // An earlier process may have left a ticket even for the first.
    let is_full =
        context.stats.lock().connections <= 1 && !link.quic().is_some_and(Connection::has_offered_a_ticket);
    if is_full && link.connected_at.elapsed() < CURRENT[0] {
        return false;
    }
    let mut renewed = context.certificates_renewed.lock();
    let earlier = match *renewed {
        // Another request may have begun that handshake just now.
        Some((last, earlier)) if last.elapsed() < doubled(CURRENT, earlier) => return !link.takes_requests(),
        Some((_, earlier)) => earlier + 1,
        None => 0,
    };
    *renewed = Some((Instant::now(), earlier));
    true
}

/// Refuses a settled URI whose host the server at `target` has no right to answer for.
pub(super) fn check(
    uri: &Uri,
    target: &Target,
    certificates: impl Fn() -> Vec<CertificateDer<'static>>,
    context: &Context,
) -> Result<(), Error> {
    // With no edges the server is the one that the app's own URI names.
    if !context.has_edges {
        return Ok(());
    }
    let host = uri.host().unwrap_or_default();
    let edge = context.server_name.as_deref().unwrap_or(&target.host.name);
    // The handshake has checked the edge's own name, perhaps by the app's own rules.
    if host.eq_ignore_ascii_case(edge) {
        return Ok(());
    }
    match name_of(host) {
        Some(name) if context.edge_hosts.contains(&name) || names(&certificates(), &name) => Ok(()),
        _ => {
            let cause = ForeignHost { host: host.to_owned(), edge: edge.to_owned() };
            Err(Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause))
        }
    }
}

fn names(chain: &[CertificateDer<'_>], name: &ServerName<'_>) -> bool {
    match chain.first().map(ParsedCertificate::try_from) {
        Some(Ok(certificate)) => verify_server_name(&certificate, name).is_ok(),
        Some(Err(_)) | None => false,
    }
}
