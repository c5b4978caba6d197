//! What each of an edge's verdicts means for a request's next attempt.

use std::time::Duration;

use http::header::RETRY_AFTER;
use http::{Response, StatusCode};

use super::Call;
use super::head::is_query;
use crate::client::link::Link;
use crate::client::payments;
use crate::client::repeat::{Hop, Past, Safeguard};
use crate::client::retry::{Failure, Remedy, edge_error, explanation, refused};
use crate::payment::{self, Verdict};
use crate::{Body, Error, ErrorKind, Outcome};

impl Call {
    /// Sorts the responses that are for the app from the verdicts that are for the client.
    pub(super) async fn judge(
        &mut self,
        link: &Link,
        response: Response<Body>,
    ) -> Result<Response<Body>, Failure> {
        use Outcome::{NotProcessed, OutcomeUnknown};

        let verdict = match Verdict::from_headers(response.headers()) {
            Some(verdict) if Box::pin(self.is_an_edge(link)).await => verdict,
            _ => return self.unless_it_hides_a_run(link, response),
        };
        // A refusal speaks for one copy, and a proxy may have sent another.
        if link.hop_of(response.headers()) == Hop::Relayed {
            self.past = self.past.max(Past::MayHaveRun);
        }
        let retry_after = retry_after(&response);
        payments::hear(link, &response);
        let status = response.status();
        self.awaits_shard = response.headers().contains_key(payment::SLOTS);
        let (outcome, remedy) = match verdict {
            Verdict::Unavailable if self.awaits_shard && self.should_redraw(link) => {
                (NotProcessed, Remedy::Resend)
            }
            Verdict::Unavailable => (NotProcessed, Remedy::BackOff(retry_after)),
            _ if is_query(&self.head) => return Ok(response),
            Verdict::Stale => return Err(Box::pin(self.stale(response)).await),
            Verdict::Running => (OutcomeUnknown, Remedy::AskAgain(retry_after)),
            // It ran, but a 410 would read as a failure, and the app might pay again.
            Verdict::Completed => (OutcomeUnknown, Remedy::None),
            Verdict::Unknown if self.handle.is_some() => (OutcomeUnknown, Remedy::None),
            // One backend may be stuck. After two the request itself is slow, and more copies only add load.
            Verdict::Unknown if status == StatusCode::GATEWAY_TIMEOUT && self.policy.refusals > 0 => {
                (OutcomeUnknown, Remedy::None)
            }
            Verdict::Unknown => (OutcomeUnknown, Remedy::BackOff(retry_after)),
            // An app that knows the key can follow a redirect with it.
            Verdict::Invalid
                if status.is_redirection() && (self.prepared.is_some() || !self.key_is_drawn) =>
            {
                return Ok(response);
            }
            // A 4xx would read as "it did not run", which holds for this attempt only.
            Verdict::Invalid | Verdict::Mismatch | Verdict::Taken
                if self.may_have_run() && !self.head.method.is_safe() =>
            {
                (NotProcessed, Remedy::None)
            }
            Verdict::Invalid | Verdict::Mismatch | Verdict::Taken | Verdict::Replayed | Verdict::Absent => {
                return Ok(response);
            }
        };
        Err(Failure { error: Box::pin(edge_error(outcome, response)).await, remedy })
    }

    /// Another server can pass on the verdict of a call of its own, which says nothing of this request.
    async fn is_an_edge(&mut self, link: &Link) -> bool {
        self.route.context.has_edges
            || is_query(&self.head)
            // Its settings have said that it has yet to reach its ledger.
            || link.quic().is_some() && link.announcement.lock().is_none()
            || self.stamp_of(link, false).await.is_ok_and(|stamp| stamp.is_some())
    }

    async fn stale(&self, refusal: Response<Body>) -> Failure {
        let (status, reason) = (refusal.status(), explanation(refusal).await);
        // An earlier call may have used the app's own key, and no stamp can speak for that one.
        if reason.starts_with(b"may_be_lost:") {
            return Failure {
                error: refused(Outcome::OutcomeUnknown, status, &reason),
                remedy: Remedy::None,
            };
        }
        // A fixed stamp may yet suit another edge, but no amount of waiting makes it suit this one.
        let worth_trying = self.may_restamp() || self.policy.refusals == 0;
        let remedy = if worth_trying { Remedy::BackOff(Duration::ZERO) } else { Remedy::None };
        Failure { error: refused(Outcome::NotProcessed, status, &reason), remedy }
    }

    /// A response with no verdict is the outcome, unless it is a refusal and another copy may have run.
    fn unless_it_hides_a_run(
        &mut self,
        link: &Link,
        response: Response<Body>,
    ) -> Result<Response<Body>, Failure> {
        let (status, safeguard) = (response.status(), self.safeguard());
        // A payment has no stamp if a proxy has answered the question for one.
        let is_for_an_edge = self.handle.is_some() && self.route.context.has_edges;
        let may_be_a_proxys = (safeguard == Safeguard::Ledger || is_for_an_edge && status.is_server_error())
            && link.may_be_a_proxys_own(&response);
        let may_hide_a_run = may_be_a_proxys || self.may_have_run() && safeguard.may_hide_a_run(status);
        if is_query(&self.head) || !may_hide_a_run {
            return Ok(response);
        }
        let remedy = if self.doubted.replace(status) != Some(status) && safeguard == Safeguard::Ledger {
            // If the backend gave it, the ledger now has it, and the next attempt gets it as a replay.
            Remedy::Resend
        } else if may_be_a_proxys && status.is_server_error() {
            Remedy::BackOff(retry_after(&response))
        } else {
            Remedy::None
        };
        let cause = format!("this attempt was answered {status}, but the request may have run");
        let error = Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, cause).with_status(status);
        Err(Failure { error, remedy })
    }
}

fn retry_after(response: &Response<Body>) -> Duration {
    let seconds = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    Duration::from_secs(seconds.map_or(0, |seconds: u32| seconds.into()))
}
