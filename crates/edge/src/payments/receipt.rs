//! Gets a backend's answer into the ledger, even if its claim has been freed meanwhile. A result is evidence, and
//! outranks the word that the payment did not run.

use std::time::Duration;

use larkwire_ledger::{
    Attempt, Claim, Decision, Ending, Error, Kept, Ledger, Payment, Reclaim, Response, Settlement, Status,
};

use super::keyed::Keyed;
use super::streaming::Ended;
use super::unfinished::Unfinished;
use super::{stored, trip};

/// How long a client waits for the ledger, unless that is to hold the only copy of its response.
pub(super) const STORE_WAIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The terms on which a key was claimed.
#[derive(Clone)]
pub(super) struct Bid {
    pub(super) payment: Payment,
    pub(super) reclaim: Reclaim,
}

pub(super) struct Receipt {
    ending: Ending,
    /// `None` if no retry can be given it.
    response: Option<Response>,
    settlement: Settlement,
    ends_a_doubt: bool,
}

pub(super) enum Filing {
    Done,
    /// The key has another record.
    Displaced,
}

impl Receipt {
    /// A response that `is_named` for its attempt has a row at the backend, from which a replay can fetch it.
    pub(super) fn new(claim: Claim, ended: &Ended, is_named: bool, keyed: &Keyed) -> Self {
        let ending = ended.ending();
        let response = ended.is_all.then(|| stored::from_response(&ended.response, keyed));
        let response = response.filter(|response| claim.would_keep(response));
        let kept = match &response {
            Some(response) => Kept::Here(response),
            None if is_named => Kept::AtBackend,
            None => Kept::Nowhere,
        };
        Self {
            settlement: claim.settlement(ending, kept),
            ending,
            response,
            ends_a_doubt: trip::ends_a_doubt(ended),
        }
    }

    /// Whether the ledger is to keep the response, and not only its status.
    pub(super) fn has_response(&self) -> bool {
        self.response.is_some()
    }

    /// Gives nothing if the ledger is out of reach, or another attempt has yet to end.
    async fn try_to_file(&mut self, ledger: &Ledger, attempt: &Attempt, bid: &Bid) -> Option<Filing> {
        loop {
            match self.settlement.store().await {
                Ok(()) => return Some(Filing::Done),
                Err(Error::Superseded) if self.settlement.is_preempted() => return Some(Filing::Displaced),
                Err(Error::Superseded | Error::Damaged) => {}
                Err(_) => return None,
            }
            match Box::pin(ledger.claim(attempt, &bid.payment, bid.reclaim)).await {
                // A later attempt may have charged.
                Ok(Decision::Claimed(claim)) if claim.is_reclaimed() && !self.ends_a_doubt => {
                    claim.abandon();
                    return Some(Filing::Displaced);
                }
                Ok(Decision::Claimed(claim)) => {
                    let kept = self.response.as_ref().map_or(Kept::Nowhere, Kept::Here);
                    self.settlement = claim.settlement(self.ending, kept);
                }
                Ok(Decision::Refused(Status::Running)) | Err(Error::Unavailable(_)) => {
                    return None;
                }
                _ => break,
            }
        }
        if bid.reclaim == Reclaim::Never {
            tracing::error!(
                host = attempt.key.host(),
                key = ?String::from_utf8_lossy(attempt.key.text()),
                status = self.ending.status,
                "a payment may have run twice: its backend answered after its claim had been settled, freed or lost"
            );
        }
        Some(Filing::Displaced)
    }

    /// Goes on for as long as the filing is pending.
    pub(super) async fn file(&mut self, ledger: &Ledger, attempt: &Attempt, bid: &Bid) -> Filing {
        loop {
            match self.try_to_file(ledger, attempt, bid).await {
                Some(filing) => return filing,
                None => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The same, with no client.
    pub(super) async fn file_later(mut self, ledger: Ledger, attempt: Attempt, bid: Bid) {
        let unfinished = Unfinished::new(&attempt.key);
        self.file(&ledger, &attempt, &bid).await;
        unfinished.finish();
    }
}
