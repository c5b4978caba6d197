//! Watches the edge at which an attempt waits, for a silence or for its word that it is sick.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use http::Response;
use tokio::time::{Instant, sleep, sleep_until};

use super::machine::{Plan, Watch};
use super::outgoing::{Exchange, Outgoing};
use crate::client::link::Link;
use crate::client::navigator::Hearing;
use crate::client::route::Detour;
use crate::client::upload::Replay;
use crate::deadline::{SUSPENSION, after};
use crate::{Body, Error};

/// At how many edges one read may wait at once.
const MOST_EDGES: usize = 3;
/// An edge says only once that it is sick, and the way round may be barred at that moment.
const SECOND_LOOK: Duration = Duration::from_millis(250);
/// Short enough that any suspension makes a look late.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// What ends the wait for an attempt alone.
pub(super) enum Seen {
    End(Result<Response<Body>, Error>),
    /// Another attempt is worth making beside it.
    Silence,
    /// The silence has lasted for as long as a request may wait, over all of its attempts.
    LongSilence,
    /// Its edge's backends answer nothing, and there is a link to an edge that has not said so: the main one, or this.
    Sickness(Option<Arc<Detour>>),
}

impl Outgoing {
    pub(super) async fn watch(&self, exchange: &mut Exchange, link: &Link, watch: Watch, plan: Plan) -> Seen {
        let long_silence = async {
            let Some(since) = watch.waiting_since else { return pending().await };
            Box::pin(self.outlasts_a_silence(link, since)).await;
        };
        tokio::select! {
            biased;
            end = exchange => Seen::End(end),
            () = long_silence => Seen::LongSilence,
            way = self.way_round_sickness(link, watch, plan) => Seen::Sickness(way),
            () = self.is_worth_leaving(link, watch) => Seen::Silence,
        }
    }

    /// It is asked late, since a streamed body may end, or outgrow what is kept of it.
    fn replay(&self, watch: Watch) -> Replay {
        if watch.may_repeat { self.body.state() } else { Replay::Gone }
    }

    async fn is_worth_leaving(&self, link: &Link, watch: Watch) {
        // The main link is idle during a detour, so its silence limit has yet to start. Sitting out the
        // detour's first would make the request wait for both.
        tokio::select! {
            () = link.abandoned() => {}
            () = async { Box::pin(link.falls_silent()).await }, if self.detour.is_some() => {}
        }
        match self.replay(watch) {
            Replay::Shared => {}
            // A second attempt takes a streamed body from the first. If it is refused, the request can start again
            // here, unless this edge is draining.
            Replay::Exclusive if !link.is_going_away() || self.detour.is_some() => {}
            Replay::Exclusive | Replay::Gone => Box::pin(self.upload_ends_unheard(link, watch)).await,
        }
    }

    /// Waits until a streamed body has ended while `link` is silent, for ever if it cannot be sent again.
    /// Any sooner, a second attempt would take the rest of the body from an edge that may be alive.
    async fn upload_ends_unheard(&self, link: &Link, watch: Watch) {
        loop {
            match self.replay(watch) {
                Replay::Gone => return pending().await,
                Replay::Shared if link.is_silent() => return,
                Replay::Shared | Replay::Exclusive => sleep(Hearing::PING_TIME).await,
            }
        }
    }

    /// Keeps one silence limit for a request. A connection counts it from the start of each attempt, so a retry would wait
    /// for all of it again.
    async fn outlasts_a_silence(&self, link: &Link, since: Instant) {
        // Other requests may have shown the silence while this one paused.
        let since = since.min(link.quiet_since()).max(self.log.accepted());
        let heard_at = link.heard_at();
        let due = after(since.max(heard_at), Link::silence_limit(Some(link), &self.route.context));
        loop {
            let look = Instant::now() + LOOK_INTERVAL;
            sleep_until(look).await;
            if link.heard_at() > heard_at || look.elapsed() >= SUSPENSION {
                return pending().await;
            }
            if look >= due && link.is_silent() {
                return;
            }
        }
    }

    /// The first attempt stays open, and the client moves only if the other edge serves the request. So none fails, and no
    /// client hops, when the backends of all edges are sick.
    async fn way_round_sickness(&self, link: &Link, watch: Watch, plan: Plan) -> Option<Arc<Detour>> {
        let Some(notice) = &self.options.controls.sick_notice else { return pending().await };
        notice.notified().await;
        while self.replay(watch) == Replay::Shared && self.sick_edges.len() + 1 < MOST_EDGES {
            let is_untried = |other: &Link| {
                other.target.address != link.target.address
                    && !self.sick_edges.contains(&other.target.address)
            };
            if self.route.current().as_ref().is_some_and(is_untried) {
                return None;
            }
            if let Some(detour) = self.route.detour(&link.target)
                && Box::pin(detour.link(self.need(plan))).await.as_ref().is_ok_and(is_untried)
            {
                return Some(detour);
            }
            sleep(SECOND_LOOK).await;
        }
        pending().await
    }
}
