//! What each attempt on a key is told.

use futures_util::FutureExt;
use futures_util::future::join_all;
use larkwire_ledger::{Attempt, Decision, Error, Key, KeyError, Options, Payment, Reclaim, Stamp, Status};

use crate::support::*;

on_both_stores![
    a_key_runs_once_and_is_replayed_on_another_edge,
    edges_racing_on_the_same_keys_win_each_once,
    each_claim_and_settlement_of_a_mixed_batch_gets_its_own_answer,
    asking_for_the_status_claims_nothing,
    a_released_key_can_be_claimed_again,
    a_claim_in_doubt_is_not_granted_again,
    a_cancelled_call_leaves_no_claim,
    another_request_under_the_same_key_is_a_mismatch,
    either_proof_gets_the_response_and_a_stranger_learns_nothing,
    a_caller_without_proof_never_gets_a_stored_response,
    a_response_too_large_to_store_still_settles_the_key,
    only_a_claim_in_doubt_is_taken_over_and_by_one_edge,
    releasing_a_takeover_leaves_the_key_in_doubt,
    a_stamp_from_another_ledger_runs_nothing,
    a_key_in_quotes_is_the_bare_one_and_a_takeover_keeps_its_first_spelling,
];

async fn a_key_runs_once_and_is_replayed_on_another_edge(location: &str) {
    let (first, second) = (open(location).await, open(location).await);
    let claim = claim(&first, &stamped("a", &second)).await;
    assert_eq!(refusal(&second, &attempt("a")).await, Status::Running);
    claim.complete(&receipt("paid")).await.unwrap();
    assert_eq!(refusal(&second, &attempt("a")).await, paid());
    drop((first, second));
    assert_eq!(refusal(&open(location).await, &attempt("a")).await, paid());
}

async fn edges_racing_on_the_same_keys_win_each_once(location: &str) {
    const KEYS: usize = 300;
    // They race to create the ledger too.
    let edges = join_all((0..6).map(|_| open(location))).await;
    let race = async |edge: usize, key: usize| {
        let attempt = stamped(&key.to_string(), &edges[0]);
        loop {
            match edges[edge].claim(&attempt, &payment(), Reclaim::Never).await.unwrap() {
                Decision::Claimed(claim) => break claim.complete(&receipt("paid")).await.map(|()| key).ok(),
                Decision::Refused(Status::Running) => {}
                Decision::Refused(status) if status == paid() => break None,
                Decision::Refused(status) => panic!("{status:?}"),
            }
        }
    };
    // Opposite orders would deadlock a store that locked keys as they came.
    let tries =
        (0..KEYS).flat_map(|n| (0..6).map(move |edge| (edge, if edge % 2 == 0 { n } else { KEYS - 1 - n })));
    let mut wins: Vec<_> =
        join_all(tries.map(|(edge, key)| race(edge, key))).await.into_iter().flatten().collect();
    wins.sort_unstable();
    assert_eq!(wins, Vec::from_iter(0..KEYS));
}

async fn each_claim_and_settlement_of_a_mixed_batch_gets_its_own_answer(location: &str) {
    let ledger = open(location).await;
    let attempts = many("mixed");
    let used = Vec::from_iter(attempts.iter().step_by(3).cloned());
    pay_all(&ledger, &used).await;

    let ask = async |attempt| (attempt, ledger.claim(attempt, &payment(), Reclaim::Never).await.unwrap());
    let mut claims = Vec::new();
    let mut refusals = Vec::new();
    for (attempt, decision) in join_all(attempts.iter().chain(&attempts).map(ask)).await {
        match decision {
            Decision::Claimed(claim) => claims.push((attempt, claim)),
            Decision::Refused(status) => refusals.push(status),
        }
    }
    let count = |status| refusals.iter().filter(|&refusal| *refusal == status).count();
    assert_eq!([claims.len(), count(Status::Running), count(paid())], [16, 16, 16]);

    let settle = async |(attempt, claim): (&Attempt, larkwire_ledger::Claim)| {
        let own = receipt(str::from_utf8(attempt.key.text()).unwrap());
        claim.complete(&own).await.unwrap();
        assert_eq!(refusal(&ledger, attempt).await, Status::Completed(own));
    };
    join_all(claims.into_iter().map(settle)).await;
    assert_eq!(replays(&ledger, &used).await, used.len());
}

async fn asking_for_the_status_claims_nothing(location: &str) {
    let ledger = open(location).await;
    assert_eq!(ledger.status(&attempt("a")).await, Ok(Status::Absent));
    pay(&ledger, &attempt("a")).await;
    assert_eq!(ledger.status(&attempt("a")).await, Ok(paid()));
}

async fn a_released_key_can_be_claimed_again(location: &str) {
    let ledger = open(location).await;
    let expired_token = Attempt { caller: caller("Bearer expired", ""), ..attempt("a") };
    claim(&ledger, &expired_token).await.release().await.unwrap();
    pay(&ledger, &attempt("a")).await;
    assert_eq!(refusal(&ledger, &expired_token).await, Status::Taken);
}

async fn a_claim_in_doubt_is_not_granted_again(location: &str) {
    let ledger = open(location).await;
    let _running = claim(&ledger, &attempt("running")).await;
    drop(claim(&ledger, &attempt("a")).await);
    assert_eq!(refusal(&ledger, &attempt("a")).await, Status::InDoubt);
    assert_eq!(ledger.count_in_doubt().await, Ok(1));
}

async fn a_cancelled_call_leaves_no_claim(location: &str) {
    let (ledger, other, payment) = (open(location).await, open(location).await, payment());
    // A host's first key waits for another commit first.
    pay(&ledger, &attempt("first")).await;
    // The call is polled once, so the claim commits and nobody hears of it.
    let mut calls = (0..).map(|n| attempt(&format!("a{n}")));
    loop {
        let attempt = calls.next().unwrap();
        let mut call = Box::pin(ledger.claim(&attempt, &payment, Reclaim::Never));
        if call.as_mut().now_or_never().is_none() {
            until_status(&other, &attempt, Status::Running).await;
            drop(call);
            break assert_eq!(ledger.status(&attempt).await, Ok(Status::Absent));
        }
    }
}

async fn another_request_under_the_same_key_is_a_mismatch(location: &str) {
    let ledger = open(location).await;
    leave_in_doubt(&ledger, &attempt("unsettled")).await;
    pay(&ledger, &attempt("settled")).await;
    for other in [
        Payment::new("PATCH", "/charges?card=4111111111111111", b"amount=12"),
        Payment::new("POST", "/refunds?card=4111111111111111", b"amount=12"),
        Payment::new("POST", "/charges?card=4111111111111112", b"amount=12"),
        Payment::new("POST", "/charges?card=4111111111111111", b"amount=13"),
        Payment::new("POST", "/charges?card=4111111111111111a", b"mount=12"),
    ] {
        for name in ["unsettled", "settled"] {
            let decision = ledger.claim(&attempt(name), &other, Reclaim::InDoubt).await.unwrap();
            assert_eq!(refused(decision), Status::Mismatch);
        }
    }
}

async fn either_proof_gets_the_response_and_a_stranger_learns_nothing(location: &str) {
    let ledger = open(location).await;
    let _running = claim(&ledger, &attempt("running")).await;
    leave_in_doubt(&ledger, &attempt("doubtful")).await;
    pay(&ledger, &attempt("paid")).await;
    let from = |name, token, secret| Attempt { caller: caller(token, secret), ..attempt(name) };

    assert_eq!(refusal(&ledger, &from("paid", "Bearer rotated", SECRET)).await, paid());
    assert_eq!(refusal(&ledger, &from("paid", TOKEN, "")).await, paid());
    for name in ["running", "doubtful", "paid"] {
        for stranger in [from(name, "Bearer other", "other"), from(name, "", ""), from(name, SECRET, TOKEN)] {
            assert_eq!(ledger.status(&stranger).await, Ok(Status::Taken));
            for guess in [payment(), Payment::new("POST", "/", b"")] {
                assert_eq!(
                    refused(ledger.claim(&stranger, &guess, Reclaim::InDoubt).await.unwrap()),
                    Status::Taken
                );
            }
        }
    }
}

async fn a_caller_without_proof_never_gets_a_stored_response(location: &str) {
    let ledger = open(location).await;
    let anonymous = Attempt { caller: caller("", ""), ..attempt("a") };
    pay(&ledger, &anonymous).await;
    assert_eq!(refusal(&ledger, &anonymous).await, Status::Taken);
    assert_eq!(refusal(&ledger, &attempt("a")).await, Status::Taken);
}

async fn a_response_too_large_to_store_still_settles_the_key(location: &str) {
    let largest = receipt(&"x".repeat(1 << 20));
    let ledger = open_with(location, Options { max_response_bytes: largest.size(), ..options() }).await;
    claim(&ledger, &attempt("fits")).await.complete(&largest).await.unwrap();
    claim(&ledger, &attempt("over")).await.complete(&receipt(&"x".repeat((1 << 20) + 1))).await.unwrap();
    assert!(refusal(&ledger, &attempt("fits")).await == Status::Completed(largest));
    assert_eq!(refusal(&ledger, &attempt("over")).await, Status::Unstored { status: 201 });
}

async fn only_a_claim_in_doubt_is_taken_over_and_by_one_edge(location: &str) {
    let edges = join_all((0..4).map(|_| open(location))).await;
    // It shows only one of the first attempt's proofs.
    let (retry, payment) = (Attempt { caller: caller("Bearer rotated", SECRET), ..attempt("a") }, payment());
    let retry_everywhere = async || -> Result<Vec<_>, Error> {
        let decisions =
            join_all(edges.iter().map(|edge| edge.claim(&retry, &payment, Reclaim::InDoubt))).await;
        let mut claims = Vec::new();
        for decision in decisions {
            match decision? {
                Decision::Claimed(claim) => claims.push(claim),
                Decision::Refused(status) => assert_eq!(status, Status::Running),
            }
        }
        Ok(claims)
    };

    let first = deduplicated_claim(&edges[0], &attempt("a")).await;
    assert!(retry_everywhere().await.unwrap().is_empty());
    first.abandon();
    edges[0].flush().await.unwrap();
    let [second] = retry_everywhere().await.unwrap().try_into().unwrap();
    second.complete(&receipt("paid")).await.unwrap();
    assert_eq!(refusal(&edges[1], &Attempt { caller: caller(TOKEN, ""), ..attempt("a") }).await, paid());
}

async fn releasing_a_takeover_leaves_the_key_in_doubt(location: &str) {
    let ledger = open(location).await;
    leave_in_doubt(&ledger, &attempt("a")).await;
    granted(ledger.claim(&attempt("a"), &payment(), Reclaim::InDoubt).await.unwrap())
        .release()
        .await
        .unwrap();
    assert_eq!(ledger.status(&attempt("a")).await, Ok(Status::InDoubt));
}

async fn a_stamp_from_another_ledger_runs_nothing(location: &str) {
    let ledger = open(location).await;
    let ours = ledger.stamp().unwrap();
    let foreign = Attempt { stamp: Some(Stamp { ledger: ours.ledger ^ 1, ..ours }), ..attempt("a") };
    assert_eq!(refusal(&ledger, &foreign).await, Status::WrongLedger);
    assert_eq!(ledger.status(&foreign).await, Ok(Status::WrongLedger));
    for time in [ours.time + 86_400, u64::MAX] {
        assert_eq!(
            refusal(&ledger, &Attempt { stamp: Some(Stamp { time, ..ours }), ..attempt("a") }).await,
            Status::WrongLedger
        );
    }
    assert_eq!(ledger.status(&attempt("a")).await, Ok(Status::Absent));
}

async fn a_key_in_quotes_is_the_bare_one_and_a_takeover_keeps_its_first_spelling(location: &str) {
    let ledger = open(location).await;
    let spelt = |text: &str| Attempt { key: key(text), ..attempt("") };
    for [first, retry] in
        [["a-key-of-16-bytes", "\"a-key-of-16-bytes\""], ["\"b-key-of-16-bytes\"", "b-key-of-16-bytes"]]
    {
        leave_in_doubt(&ledger, &spelt(first)).await;
        assert_eq!(refusal(&ledger, &spelt(retry)).await, Status::InDoubt);
        let take_over =
            async || granted(ledger.claim(&spelt(retry), &payment(), Reclaim::InDoubt).await.unwrap());
        take_over().await.release().await.unwrap();
        let takeover = take_over().await;
        assert_eq!(takeover.first_spelling(), Some(first.as_bytes()));
        takeover.complete(&receipt("paid")).await.unwrap();
        assert_eq!(
            [refusal(&ledger, &spelt(first)).await, refusal(&ledger, &spelt(retry)).await],
            [paid(), paid()]
        );
    }
}

#[test]
fn keys_have_limits_of_size() {
    let check = |host, user, key| Key::new(&"h".repeat(host), Some(&vec![0; user]), &vec![0; key]).err();
    assert_eq!([check(255, 255, 255), check(0, 0, 1)], [None, None]);
    assert_eq!([check(1, 1, 0), check(1, 1, 256)], [Some(KeyError::TooShort), Some(KeyError::TooLong)]);
    let without_user = [15, 16].map(|key| Key::new("h", None, &vec![0; key]).err());
    assert_eq!(without_user, [Some(KeyError::TooShort), None]);
    assert_eq!([check(256, 1, 16), check(1, 256, 16)], [Some(KeyError::ScopeTooLong); 2]);
}
