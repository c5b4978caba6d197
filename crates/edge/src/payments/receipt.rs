//! Gets a backend's answer into the ledger, even if its claim has been freed meanwhile. A result is evidence, and
//! outranks the word that the payment did not run.

use std::time::Duration;

use larkwire_ledger::{
    Attempt, Claim, Decision, Error, Ledger, Payment, Reclaim, Response, Settlement, Status,
};

use super::keyed::Keyed;
use super::stored;
use super::streaming::Ended;
use super::unfinished::Unfinished;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The terms on which a key was claimed.
#[derive(Clone)]
pub(super) struct Bid {
    pub(super) payment: Payment,
    pub(super) reclaim: Reclaim,
}

pub(super) struct Receipt {
    status: u16,
    /// `None` if no retry can be given it.
    response: Option<Response>,
    settlement: Settlement,
}

#[derive(PartialEq, Eq)]
pub(super) enum Filing {
    Done,
    /// The ledger is out of reach, or another attempt has yet to end.
    Pending,
    /// The key has another record.
    Displaced,
}

impl Receipt {
    pub(super) fn new(claim: Claim, ended: &Ended, keyed: &Keyed) -> Self {
        let status = ended.response.status().as_u16();
        let response = ended.is_all.then(|| stored::from_response(&ended.response, keyed));
        let response = response.filter(|response| claim.would_keep(response));
        Self { settlement: claim.settlement(status, response.as_ref()), status, response }
    }

    pub(super) fn is_replayable(&self) -> bool {
        self.response.is_some()
    }

    pub(super) async fn file(&mut self, ledger: &Ledger, attempt: &Attempt, bid: &Bid) -> Filing {
        loop {
            match self.settlement.store().await {
                Ok(()) => return Filing::Done,
                Err(Error::Superseded | Error::Damaged) => {}
                Err(_) => return Filing::Pending,
            }
            match Box::pin(ledger.claim(attempt, &bid.payment, bid.reclaim)).await {
                Ok(Decision::Claimed(claim)) => {
                    self.settlement = claim.settlement(self.status, self.response.as_ref())
                }
                Ok(Decision::Refused(Status::Running)) | Err(Error::Unavailable(_)) => {
                    return Filing::Pending;
                }
                _ => break,
            }
        }
        if bid.reclaim == Reclaim::Never {
            tracing::error!(
                host = attempt.key.host(),
                key = ?String::from_utf8_lossy(attempt.key.text()),
                status = self.status,
                "a payment may have run twice: its backend answered after its claim had been settled, freed or lost"
            );
        }
        Filing::Displaced
    }

    /// Goes on for as long as the filing is pending.
    pub(super) async fn file_later(mut self, ledger: Ledger, attempt: Attempt, bid: Bid) {
        let unfinished = Unfinished::new(&attempt.key);
        while self.file(&ledger, &attempt, &bid).await == Filing::Pending {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        unfinished.finish();
    }
}
