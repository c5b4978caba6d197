//! What each of an edge's verdicts means for a request's next attempt.

use std::time::Duration;

use http::{Response, StatusCode};

use super::Call;
use super::head::is_query;
use crate::client::link::Link;
use crate::client::payments::{self, Freshness};
use crate::client::repeat::Safeguard;
use crate::client::retry::{Failure, Reason, Remedy, edge_error, retry_after};
use crate::client::worth::{Terms, Worth};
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

        let heeds_verdicts =
            response.headers().contains_key(payment::VERDICT) && Box::pin(self.heeds(link)).await;
        let verdict = match self.terms(heeds_verdicts).weigh(link, &response) {
            Worth::Verdict(verdict) => verdict,
            Worth::Result => return Ok(response),
            Worth::MayHideARun if is_query(&self.head) => return Ok(response),
            Worth::MayHideARun => return Err(self.doubt(response.status())),
        };
        let retry_after = retry_after(response.headers());
        payments::hear(link, &response);
        let status = response.status();
        let (outcome, remedy) = match verdict {
            Verdict::Unavailable
                if response.headers().contains_key(payment::SLOTS) && self.should_redraw(link) =>
            {
                (NotProcessed, Remedy::Resend)
            }
            Verdict::Unavailable => {
                let needs_ledger = self.handle.is_some() || is_query(&self.head);
                return Err(Box::pin(Failure::unavailable(response, needs_ledger)).await);
            }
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

    pub(super) fn terms(&self, heeds_verdicts: bool) -> Terms {
        Terms {
            safeguard: self.safeguard(),
            another_may_have_run: self.may_have_run(),
            has_own_key: self.has_own_key(),
            heeds_verdicts,
        }
    }

    /// Whether a verdict would be the server's own. That may take a question.
    async fn heeds(&mut self, link: &Link) -> bool {
        link.speaks_for_itself()
            || is_query(&self.head)
            // It says so even before it has reached its ledger.
            || link.quic().is_some_and(|it| it.peer_setting(payment::SETTING_LEDGER_ID).is_some())
            || matches!(self.ledger_of(link, Freshness::Any).await, Ok(Some(_)))
    }

    async fn stale(&self, refusal: Response<Body>) -> Failure {
        let error = edge_error(Outcome::NotProcessed, refusal).await;
        // An earlier call may have used the app's own key, and no stamp can speak for that one.
        let may_be_lost = match Reason::of(&error) {
            Reason::StaleStamp => false,
            Reason::MayBeLost => true,
            Reason::NotKnown | Reason::LedgerDown | Reason::CannotServe => !self.key_is_drawn,
        };
        if may_be_lost {
            return Failure { error: error.with_outcome(Outcome::OutcomeUnknown), remedy: Remedy::None };
        }
        // A fixed stamp may yet suit another edge, but no amount of waiting makes it suit this one.
        let worth_trying = self.may_restamp() || self.policy.refusals == 0;
        let remedy = if worth_trying { Remedy::BackOff(Duration::ZERO) } else { Remedy::None };
        Failure { error, remedy }
    }

    /// For a refusal with no verdict, which may hide a run.
    fn doubt(&mut self, status: StatusCode) -> Failure {
        let is_new = self.doubted.replace(status) != Some(status);
        // If the backend gave it, the ledger now has it, and the next attempt gets it as a replay.
        let remedy =
            if is_new && self.safeguard() == Safeguard::Ledger { Remedy::Resend } else { Remedy::None };
        let cause = format!("this attempt was answered {status}, but the request may have run");
        let error = Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, cause).with_status(status);
        Failure { error, remedy }
    }
}
