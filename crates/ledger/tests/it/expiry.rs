//! Settled keys go, and nothing that went can run again.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::{Options, Status};

use crate::support::*;

on_both_stores![settled_keys_expire_and_their_retries_are_refused_but_claims_stay];

async fn settled_keys_expire_and_their_retries_are_refused_but_claims_stay(location: &str) {
    let ledger = open(location).await;
    let doubtful = stamped("doubtful", &ledger);
    leave_in_doubt(&ledger, &doubtful).await;
    // Several steps' worth.
    let attempts: Vec<_> = (0..1500).map(|n| stamped(&n.to_string(), &ledger)).collect();
    join_all(attempts.iter().map(|attempt| pay(&ledger, attempt))).await;

    // `ledger` would keep keys for a day, and has to learn that an operator and another edge did not.
    let hasty = open_with(location, Options { retention: Duration::from_secs(1), ..options() }).await;
    shorten_retention(location).await;
    until("every key has expired", async || {
        let statuses = join_all(attempts.iter().map(|attempt| refusal(&ledger, attempt))).await;
        assert!(statuses.iter().all(|status| [paid(), Status::TooOld].contains(status)));
        !statuses.contains(&paid())
    })
    .await;
    drop(hasty);

    assert_eq!(refusal(&ledger, &doubtful).await, Status::InDoubt);
    pay(&ledger, &attempt("0")).await;
}
