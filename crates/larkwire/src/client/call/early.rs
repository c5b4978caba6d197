//! A read that goes ahead as early data, while its call waits for a link as any other does.
//!
//! If the link that comes is the one that took it, it is the call's attempt. Otherwise it is dropped, and the call
//! makes its attempt as usual. So early data changes nothing in how edges are found or left.

use std::future::pending;

use http::Version;
use tokio::time::Instant;

use super::machine::{AttemptId, Plan};
use super::outgoing::Outgoing;
use crate::client::authority;
use crate::client::link::Link;
use crate::client::oversight::{self, Peer};
use crate::client::peer_kind::PeerKind;
use crate::client::record::Attempt;
use crate::connection::EarlyRequest;
use crate::{Error, Timeouts};

/// A read that has left as early data.
pub(super) struct Early {
    pub(super) id: AttemptId,
    pub(super) request: EarlyRequest,
}

impl Outgoing {
    /// [`link`](Self::link), with the read that has left meanwhile, if one has.
    pub(super) async fn link_and_early_read(&mut self, plan: Plan) -> (Result<Link, Error>, Option<Early>) {
        let has_link =
            || self.route.current().is_some_and(|link| link.takes_requests() && !link.may_have_idled_out());
        if !self.may_go_early() || has_link() {
            return (self.link(plan).await, None);
        }
        Box::pin(self.go_early(plan)).await
    }

    pub(super) async fn early_peer(mut self, plan: Plan) -> Result<Peer, Error> {
        let route = self.route.clone();
        let head = self.head.clone();
        let is_listed = self.options.is_edge_host;
        let remembered = async {
            let (target, connection) = route.early_dial().invitation().await;
            let certificates = || connection.certificates.to_vec();
            let has_authority =
                is_listed || authority::check(&head.uri, &target, certificates, &route.context).is_ok();
            has_authority.then(|| Peer::new(&target, certificates(), &route.context))
        };
        let may_go_early = self.may_go_early();
        tokio::select! {
            biased;
            link = self.link(plan) => Ok(Peer::of(&link?, &route.context)),
            Some(peer) = remembered, if may_go_early => Ok(peer),
        }
    }

    fn may_go_early(&self) -> bool {
        // A latest value must stay replaceable until it has a link.
        self.profile.may_go_early()
            && self.handle.is_none()
            && self.options.latest.is_none()
            && self.body.is_empty()
            && self.detour.is_none()
    }

    async fn go_early(&mut self, plan: Plan) -> (Result<Link, Error>, Option<Early>) {
        let route = self.route.clone();
        let head = self.head.clone();
        let log = self.log.clone();
        let timeouts = self.timeouts;
        let is_listed = self.options.is_edge_host;
        let check_peer = self.options.check_peer.clone();
        let began = log.elapsed();
        let guess = self.options.controls.guess;
        let mut early = None;
        let send = async {
            let (target, connection) = route.early_dial().invitation().await;
            let certificates = || connection.certificates.to_vec();
            let peer = || Peer::new(&target, certificates(), &route.context);
            if PeerKind::admit(connection.peer_is_larkwire, target.address, &route.context).is_ok()
                && (is_listed || authority::check(&head.uri, &target, certificates, &route.context).is_ok())
                && oversight::check(check_peer.as_ref(), peer, plan.deadline).await.is_ok()
            {
                let timeouts =
                    Timeouts { head: plan.deadline.saturating_duration_since(Instant::now()), ..timeouts };
                early = connection.send(&head, guess, timeouts).map(|request| {
                    let sent = log.elapsed();
                    let attempt = Attempt {
                        edge: target.address,
                        protocol: Version::HTTP_3,
                        round_trip: None,
                        reused_connection: false,
                        began,
                        connected: sent,
                        sent,
                        ended: None,
                        result: None,
                    };
                    Early { id: AttemptId(log.add(attempt)), request }
                });
            }
            pending().await
        };
        let link = tokio::select! {
            biased;
            link = self.link(plan) => link,
            never = send => never,
        };
        (link, early)
    }
}
