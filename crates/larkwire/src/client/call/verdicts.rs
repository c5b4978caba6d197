//! What each of an edge's verdicts means for a request's next attempt.

use std::time::Duration;

use http::{Response, StatusCode};

use super::Call;
use super::head::is_query;
use super::strangers::{in_doubt, is_a_gateways};
use crate::client::link::Link;
use crate::client::payments::{self, Ledger};
use crate::client::repeat::{Hop, Past, Safeguard};
use crate::client::retry::{Failure, Reason, Remedy, edge_error, retry_after};
use crate::client::worth::{Terms, Worth};
use crate::payment::{self, Verdict};
use crate::{Body, Outcome};

impl Call {
    /// Sorts the responses that are for the app from the verdicts that are for the client.
    pub(super) async fn judge(
        &mut self,
        link: &Link,
        response: Response<Body>,
    ) -> Result<Response<Body>, Failure> {
        use Outcome::{NotProcessed, OutcomeUnknown};

        let heeds_verdicts =
            response.headers().contains_key(payment::VERDICT) && Box::pin(self.is_an_edge(link)).await;
        let (verdict, hop) = match self.terms(heeds_verdicts).weigh(link, &response) {
            Worth::Verdict(verdict, hop) => (verdict, hop),
            Worth::Result => return Ok(response),
            Worth::MayHideARun | Worth::Nothing if is_query(&self.head) => return Ok(response),
            worth @ (Worth::MayHideARun | Worth::Nothing) => {
                return Err(self.doubt(worth, response));
            }
        };
        // A refusal speaks for one copy, and a proxy may have sent another.
        if hop == Hop::Relayed {
            self.past = self.past.max(Past::MayHaveRun);
        }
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
            keeper: self.keeper(),
            another_may_have_run: self.may_have_run(),
            is_in_line: self.latest.is_some() && !self.head.method.is_safe(),
            expects_an_edge: self.is_for_an_edge(),
            heeds_verdicts,
        }
    }

    async fn is_an_edge(&mut self, link: &Link) -> bool {
        self.route.context.has_edges
            || is_query(&self.head)
            // It says so even before it has reached its ledger.
            || link.quic().is_some_and(|it| it.peer_setting(payment::SETTING_LEDGER_ID).is_some())
            || matches!(self.ledger_of(link, false).await, Ok(Ledger::Kept(_)))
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

    /// For a response with no verdict that is not the result.
    fn doubt(&mut self, worth: Worth, response: Response<Body>) -> Failure {
        let status = response.status();
        let may_pass =
            status.is_server_error() || is_a_gateways(status) && self.safeguard() == Safeguard::Ledger;
        let remedy = if self.doubted.replace(status) != Some(status) && self.safeguard() == Safeguard::Ledger
        {
            // If the backend gave it through an edge, the ledger now has it, and the next attempt gets it as a replay.
            Remedy::Resend
        } else if worth == Worth::Nothing && may_pass {
            Remedy::BackOff(retry_after(response.headers()))
        } else {
            Remedy::None
        };
        if worth == Worth::Nothing && self.safeguard() == Safeguard::Ledger {
            self.strangers.unexplained = Some(status);
        }
        Failure { error: in_doubt(status), remedy }
    }
}
