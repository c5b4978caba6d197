//! Settling claims by hand, and changing the identity.

use std::process::Stdio;

use futures_util::future::join_all;
use larkwire_ledger::operator::{Entry, Operator, Resolution, ResolveError, State, Unsettled};
use larkwire_ledger::{Attempt, Error, Key, Reclaim, Status};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};

use crate::support::*;

on_both_stores![
    a_silent_edges_claim_is_freed_only_if_that_edge_is_named_as_dead,
    an_edge_that_wakes_cannot_overwrite_an_operators_answer,
    an_edge_that_wakes_cannot_overwrite_a_takeover,
    a_running_claim_cannot_be_settled,
    a_claim_that_changed_since_it_was_listed_is_left_alone,
    every_claim_is_listed_and_a_key_is_found_in_any_scope,
    after_a_change_of_identity_only_known_keys_are_answered,
    an_operator_creates_no_ledger,
];

const DID_NOT_RUN: Resolution = Resolution::DidNotRun { dead_edge: None };

async fn a_silent_edges_claim_is_freed_only_if_that_edge_is_named_as_dead(location: &str) {
    let mut edge = PausedEdge::with_claim(location).await;
    let (ledger, mut operator) = (open(location).await, Operator::open(location).await.unwrap());
    until_status(&ledger, &attempt("a"), Status::InDoubt).await;
    assert_eq!(ledger.count_in_doubt().await, Ok(1));

    let claim = only_claim(&mut operator).await;
    assert_eq!(claim.state, State::EdgeSilent);
    assert_eq!(claim.claimant.pid, edge.0.id().unwrap());
    let no_proof = Err(ResolveError::NoProof(claim.claimant.clone()));
    assert_eq!(operator.resolve(&claim, DID_NOT_RUN).await, no_proof);

    // Its exit changes nothing, since it may have had a twin.
    edge.0.kill().await.unwrap();
    let claim = only_claim(&mut operator).await;
    let naming = |id| Resolution::DidNotRun { dead_edge: Some(id) };
    assert_eq!(operator.resolve(&claim, DID_NOT_RUN).await, no_proof);
    assert_eq!(operator.resolve(&claim, naming(claim.claimant.id() ^ 1)).await, no_proof);
    operator.resolve(&claim, naming(claim.claimant.id())).await.unwrap();
    pay(&ledger, &attempt("a")).await;
}

/// A snapshot of a running edge gives this: one process has exited, but the edge's heartbeats go on.
#[tokio::test]
async fn an_edge_that_is_still_heard_from_is_not_dead_whatever_an_operator_says() {
    let folder = tempfile::tempdir().unwrap();
    let location = folder.path().join("ledger.db").display().to_string();
    PausedEdge::with_claim(&location).await.0.kill().await.unwrap();
    let set_heard = |offset: i64| {
        let sql = "UPDATE runs SET heard = (SELECT now FROM ledger) + ?";
        assert!(rusqlite::Connection::open(&location).unwrap().execute(sql, [offset]).unwrap() > 0);
    };
    // Every heartbeat of the next hour.
    set_heard(3_600_000);
    let mut operator = Operator::open(&location).await.unwrap();
    let claim = only_claim(&mut operator).await;
    assert_eq!(claim.state, State::Running);
    let named = Resolution::DidNotRun { dead_edge: Some(claim.claimant.id()) };
    assert_eq!(operator.resolve(&claim, named).await, Err(ResolveError::Running));

    set_heard(-7000);
    assert_eq!(only_claim(&mut operator).await.state, State::EdgeSilent);
}

async fn an_edge_that_wakes_cannot_overwrite_an_operators_answer(location: &str) {
    let edge = PausedEdge::with_claim(location).await;
    let mut operator = Operator::open(location).await.unwrap();
    // No edge is left to move the ledger's clock.
    until("the edge is silent", async || only_claim(&mut operator).await.state == State::EdgeSilent).await;
    let claim = only_claim(&mut operator).await;
    operator.resolve(&claim, Resolution::Ran(receipt("paid"))).await.unwrap();

    edge.wake_to_be_superseded().await;
    let ledger = open(location).await;
    assert_eq!(refusal(&ledger, &attempt("a")).await, paid());
    assert_eq!(refusal(&ledger, &Attempt { caller: caller("x", "y"), ..attempt("a") }).await, Status::Taken);
}

async fn an_edge_that_wakes_cannot_overwrite_a_takeover(location: &str) {
    let edge = PausedEdge::with_claim(location).await;
    let ledger = open(location).await;
    until_status(&ledger, &attempt("a"), Status::InDoubt).await;
    let claim = granted(ledger.claim(&attempt("a"), &payment(), Reclaim::InDoubt).await.unwrap());

    edge.wake_to_be_superseded().await;
    claim.complete(&receipt("paid")).await.unwrap();
    assert_eq!(refusal(&ledger, &attempt("a")).await, paid());
}

#[tokio::test]
async fn a_response_that_an_operator_gives_cannot_be_read_in_the_ledgers_files() {
    let (folder, location) = sqlite_file();
    let is_readable = |text: &str| {
        std::fs::read_dir(folder.path()).unwrap().any(|file| {
            let bytes = std::fs::read(file.unwrap().path()).unwrap_or_default();
            bytes.windows(text.len()).any(|window| window == text.as_bytes())
        })
    };
    let (ledger, mut operator) = (open(&location).await, Operator::open(&location).await.unwrap());
    claim(&ledger, &attempt("a")).await.complete(&receipt("the backend's receipt")).await.unwrap();
    leave_in_doubt(&ledger, &attempt("b")).await;
    let doubt = only_claim(&mut operator).await;
    operator.resolve(&doubt, Resolution::Ran(receipt("the operator's receipt"))).await.unwrap();
    assert!(is_readable("POST /charges"), "the files are not those of the ledger");
    for secret in ["the backend's receipt", "the operator's receipt", "set-cookie"] {
        assert!(!is_readable(secret), "{secret}");
    }
    assert_eq!(refusal(&ledger, &attempt("b")).await, Status::Completed(receipt("the operator's receipt")));
}

async fn a_running_claim_cannot_be_settled(location: &str) {
    let ledger = open(location).await;
    let mut operator = Operator::open(location).await.unwrap();
    let running = claim(&ledger, &attempt("a")).await;
    let listed = only_claim(&mut operator).await;
    for resolution in [DID_NOT_RUN, Resolution::RanUnstored(200)] {
        assert_eq!(operator.resolve(&listed, resolution).await, Err(ResolveError::Running));
    }

    running.abandon();
    ledger.flush().await.unwrap();
    let listed = only_claim(&mut operator).await;
    operator.resolve(&listed, Resolution::RanUnstored(202)).await.unwrap();
    assert_eq!(refusal(&ledger, &attempt("a")).await, Status::Unstored { status: 202 });
}

async fn a_claim_that_changed_since_it_was_listed_is_left_alone(location: &str) {
    let ledger = open(location).await;
    let mut operator = Operator::open(location).await.unwrap();
    leave_in_doubt(&ledger, &attempt("a")).await;
    let listed = only_claim(&mut operator).await;
    let takeover = granted(ledger.claim(&attempt("a"), &payment(), Reclaim::InDoubt).await.unwrap());
    assert_eq!(operator.resolve(&listed, DID_NOT_RUN).await, Err(Error::Superseded.into()));

    takeover.release().await.unwrap();
    let listed = only_claim(&mut operator).await;
    let last_edge = listed.claimant.id();
    assert_eq!(operator.resolve(&listed, DID_NOT_RUN).await, Err(ResolveError::Reclaimed(last_edge)));
    // Its app may be gone, so an operator must be able to end it.
    operator.resolve(&listed, Resolution::DidNotRun { dead_edge: Some(last_edge) }).await.unwrap();
    assert_eq!(ledger.status(&attempt("a")).await.unwrap(), Status::Absent);
}

async fn every_claim_is_listed_and_a_key_is_found_in_any_scope(location: &str) {
    let ledger = open(location).await;
    let attempts: Vec<_> = (0..600).map(|n| attempt(&n.to_string())).collect();
    join_all(attempts.iter().map(|attempt| leave_in_doubt(&ledger, attempt))).await;
    let elsewhere = Key::new("other.example", Some(b"ann"), key("7").text()).unwrap();
    pay(&ledger, &Attempt { key: elsewhere, ..attempt("") }).await;

    let mut operator = Operator::open(location).await.unwrap();
    let claims = operator.list().await.unwrap();
    assert_eq!(claims.len(), 600);
    assert!(attempts.iter().all(|attempt| claims.iter().any(|claim| claim.key == attempt.key)));
    assert_eq!(claims[0].request, "POST /charges");

    let found = operator.find(key("7").text()).await.unwrap();
    assert_eq!(found.len(), 2);
    assert!(found.iter().any(|entry| matches!(entry, Entry::Settled { status: 201, replayable: true, .. })));
}

async fn after_a_change_of_identity_only_known_keys_are_answered(location: &str) {
    let ledger = open(location).await;
    let (known, forgotten) = (stamped("known", &ledger), stamped("forgotten", &ledger));
    pay(&ledger, &known).await;
    let new = Operator::open(location).await.unwrap().change_identity().await.unwrap();

    // The edge has yet to hear of the change, so only the claim's own transaction can catch it.
    assert_eq!(refusal(&ledger, &forgotten).await, Status::WrongLedger);
    assert_eq!(refusal(&ledger, &attempt("forgotten")).await, Status::MayBeLost);
    assert_eq!(refusal(&ledger, &known).await, paid());
    assert_eq!(ledger.identity(), Some(new.ledger));
    pay(&ledger, &stamped("fresh", &ledger)).await;

    Operator::open(location).await.unwrap().accept_loss().await.unwrap();
    assert_eq!(ledger.status(&attempt("forgotten")).await, Ok(Status::Absent));
    assert_eq!(refusal(&ledger, &forgotten).await, Status::WrongLedger);
}

async fn an_operator_creates_no_ledger(location: &str) {
    for _ in 0..2 {
        assert!(Operator::open(location).await.is_err());
    }
}

async fn only_claim(operator: &mut Operator) -> Unsettled {
    let [claim] = operator.list().await.unwrap().try_into().unwrap();
    claim
}

/// Another process, stopped while it holds the claim on key "a".
struct PausedEdge(Child);

impl PausedEdge {
    const VARIABLE: &str = "LARKWIRE_TEST_EDGE_OF";

    /// Runs the current test again as that process. There, this call never returns.
    async fn with_claim(location: &str) -> Self {
        if let Ok(location) = std::env::var(Self::VARIABLE) {
            Self::act(&location).await;
        }
        // A SQLite test starts no server of its own, so it can stand in for either store.
        let test = "operator::sqlite::a_silent_edges_claim_is_freed_only_if_that_edge_is_named_as_dead";
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([test, "--exact", "--nocapture"]).env(Self::VARIABLE, location).kill_on_drop(true);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        while !lines.next_line().await.unwrap().expect("the edge failed").ends_with("claimed") {}
        let edge = Self(child);
        edge.signal(Signal::SIGSTOP);
        edge
    }

    async fn act(location: &str) -> ! {
        let claim = deduplicated_claim(&open(location).await, &attempt("a")).await;
        println!("claimed");
        std::io::stdin().read_line(&mut String::new()).unwrap();
        let superseded = claim.complete(&receipt("late")).await == Err(Error::Superseded);
        std::process::exit(i32::from(!superseded))
    }

    async fn wake_to_be_superseded(mut self) {
        self.signal(Signal::SIGCONT);
        self.0.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
        assert!(self.0.wait().await.unwrap().success(), "its late response was not refused");
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id().unwrap().cast_signed()), signal).unwrap();
    }
}
