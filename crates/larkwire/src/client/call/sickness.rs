//! Takes a read round an edge whose backends answer nothing.
//!
//! The first attempt stays open, and the client moves only if the other edge serves the read. So no read fails, and no
//! client hops, when the backends of all edges are sick.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Call;
use crate::client::link::Link;
use crate::client::retry::{Failure, Remedy};
use crate::client::route::Detour;
use crate::sick_notice::SickNotice;
use crate::{Error, ErrorKind, Outcome};

/// At how many edges one read may wait at once.
const MOST_EDGES: usize = 3;
/// The edge says it only once, and the way round may be barred at that moment.
const SECOND_LOOK: Duration = Duration::from_millis(250);

impl Call {
    /// Waits until the edge of `link` says that it is sick, and there is a link to one that has not said so. Gives the
    /// way to that one, unless it is the main link.
    pub(super) async fn way_round_sickness(&self, link: &Link) -> Option<Arc<Detour>> {
        let Some(SickNotice(notice)) = self.head.extensions.get() else { return pending().await };
        notice.notified().await;
        while self.may_duplicate() && self.sick_edges.len() + 1 < MOST_EDGES {
            let is_untried = |other: &Link| {
                other.target.address != link.target.address
                    && !self.sick_edges.contains(&other.target.address)
            };
            if self.route.current().as_ref().is_some_and(is_untried) {
                return None;
            }
            if let Some(detour) = self.route.detour(&link.target)
                && Box::pin(detour.link(self.need())).await.as_ref().is_ok_and(is_untried)
            {
                return Some(detour);
            }
            sleep(SECOND_LOOK).await;
        }
        pending().await
    }

    pub(super) fn go_round(&mut self, link: &Link, way: Option<Arc<Detour>>) -> Failure {
        self.sick_edges.push(link.target.address);
        self.detour = way;
        let error =
            Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, "the edge's backends do not answer");
        Failure { error, remedy: Remedy::Resend }
    }
}
