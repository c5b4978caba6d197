//! An answer with no edge's mark can be that of a backend to which a proxy sent the payment past the edge. No ledger
//! would stop a second run there, so an edge is asked before the payment goes again.

use http::{Request, Response, StatusCode};

use super::Call;
use crate::client::link::Link;
use crate::client::payments;
use crate::client::retry::{Failure, Remedy, left_behind, retry_after};
use crate::payment::{Handle, Verdict};
use crate::{Body, Error, ErrorKind, Outcome, semantics};

#[derive(Default)]
pub(super) struct Strangers {
    /// The status of such an answer, until an edge has been heard.
    pub(super) unexplained: Option<StatusCode>,
    /// An edge has answered at the payment's URI.
    leads_to_an_edge: bool,
}

impl Call {
    /// Fails unless the ledger has the payment, or the answer was a gateway's and the payment's URI leads to an edge.
    pub(super) async fn account_for_strangers(&mut self, link: &Link) -> Result<(), Failure> {
        let (Some(status), Some(handle)) = (self.strangers.unexplained, &self.handle) else { return Ok(()) };
        // A question before each attempt would use up what a proxy's rate limit allows.
        if is_a_gateways(status) && self.strangers.leads_to_an_edge {
            return Ok(());
        }
        let answer = self.ask_for_status(link, handle).await.map_err(|error| Failure::on(link, error))?;
        let ask_again = Remedy::BackOff(retry_after(answer.headers()));
        let remedy = match Verdict::from_headers(answer.headers()) {
            Some(Verdict::Replayed | Verdict::Running | Verdict::Completed) => None,
            Some(_) if is_a_gateways(status) => None,
            Some(Verdict::Unavailable) => Some(ask_again),
            None if is_a_gateways(answer.status()) => Some(ask_again),
            None if is_a_gateways(status) && status.is_server_error() => Some(ask_again),
            Some(_) | None => Some(Remedy::None),
        };
        if let Some(remedy) = remedy {
            return Err(Failure { error: in_doubt(status), remedy });
        }
        self.strangers = Strangers { unexplained: None, leads_to_an_edge: true };
        Ok(())
    }

    async fn ask_for_status(&self, link: &Link, handle: &Handle) -> Result<Response<Body>, Error> {
        let mut request = Request::new(());
        *request.uri_mut() = self.head.uri.clone();
        *request.headers_mut() = self.head.headers.clone();
        let (mut query, body) = payments::status_query(handle, request).into_parts();
        handle.apply(&mut query.headers);
        payments::say_wary(link, &mut query.headers);
        let profile = semantics::profile(&query.method, &query.headers);
        tokio::select! {
            biased;
            answer = link.send(&query, profile, body, self.remaining()) => answer,
            () = link.abandoned() => Err(left_behind()),
        }
    }
}

/// Whether proxies say this when they cannot pass a request on for now.
pub(super) fn is_a_gateways(status: StatusCode) -> bool {
    matches!(status.as_u16(), 408 | 429 | 502..=504 | 520..=530)
}

pub(super) fn in_doubt(status: StatusCode) -> Error {
    let cause = format!("this attempt was answered {status}, but the request may have run");
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, cause).with_status(status)
}
