//! Decides that an edge is dead, for a response that nothing could replace and that should not wait for it.
//!
//! Silence alone is too little. It may be a tunnel, so another link must answer. Or the edge may be waiting to
//! validate the phone's new address, which takes seconds if its challenges are lost, so fresh dials must fail too.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::channel::Need;
use super::link::{Link, PING_TIME, Transport};
use super::route::Route;
use crate::ErrorKind;

/// How long the fresh dials have, beside a ping's round trip, and the pause after one that was answered.
const TIMEOUT: Duration = Duration::from_millis(800);

/// A link's one inquest. Any of the responses that wait for it drives it, and it ends with the last of them.
#[derive(Default)]
pub(super) struct Inquest(Mutex<Option<WeakShared<BoxFuture<'static, ()>>>>);

impl Inquest {
    fn join(&self, route: &Arc<Route>, link: &Link) -> Shared<BoxFuture<'static, ()>> {
        let mut current = self.0.lock();
        let running = current.as_ref().and_then(WeakShared::upgrade).filter(|held| held.peek().is_none());
        running.unwrap_or_else(|| {
            let (route, link) = (route.clone(), link.clone());
            let started = async move { hold(&route, &link).await }.boxed().shared();
            *current = started.downgrade();
            started
        })
    }
}

/// Waits until `link` has been left, and its edge is dead as far as a phone can tell.
pub(super) async fn finds_dead(route: &Arc<Route>, link: &Link) {
    link.abandoned().await;
    loop {
        link.inquest.join(route, link).await;
        // A reader that was away may find a verdict that the edge has since disproved.
        if link.is_silent() {
            return;
        }
    }
}

async fn hold(route: &Route, link: &Link) {
    loop {
        link.falls_silent().await;
        let began = Instant::now();
        if !another_answers(route).await || link.silent_for() < began.elapsed() {
            continue;
        }
        let others_still_answer = async {
            sleep(TIMEOUT).await;
            another_answers(route).await
        };
        tokio::select! {
            () = answers_a_dial(route, link) => sleep(TIMEOUT).await,
            they_do = others_still_answer => if they_do && link.silent_for() >= began.elapsed() { return },
        }
    }
}

async fn another_answers(route: &Route) -> bool {
    let Ok(other) = route.main().link(Need::answering_by(Instant::now() + TIMEOUT)).await else {
        return false;
    };
    other.ping();
    sleep(other.answer_time() + PING_TIME).await;
    !other.is_unanswered()
}

async fn answers_a_dial(route: &Route, link: &Link) {
    let dial = async |delay| {
        sleep(delay).await;
        let dialled = Link::dial(&route.context, link.target.clone(), Transport::Quic).await;
        // A draining edge answers in order to refuse.
        if dialled.is_err_and(|error| error.kind() != ErrorKind::Rejected) {
            pending().await
        }
    };
    // A TCP connection cannot follow a new address, so a live edge would not save it.
    if link.quic().is_none() {
        return pending().await;
    }
    // One handshake can be unlucky.
    tokio::select! {
        () = dial(Duration::ZERO) => {}
        () = dial(TIMEOUT / 3) => {}
        () = dial(TIMEOUT * 2 / 3) => {}
    }
}
