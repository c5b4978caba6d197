//! A read that goes ahead as early data, while its call waits for a link as any other does.
//!
//! If the link that comes is the one that took it, it is the call's attempt. Otherwise it is dropped, and the call
//! makes its attempt as usual. So early data changes nothing in how edges are found or left.

use std::future::pending;

use tokio::time::Instant;

use super::Call;
use crate::client::authority;
use crate::client::link::Link;
use crate::client::oversight::{self, Peer};
use crate::client::peer_kind::PeerKind;
use crate::client::repeat::Past;
use crate::connection::EarlyRequest;
use crate::{Error, Timeouts};

impl Call {
    /// [`link`](Self::link), with the read that is open on it already, if there is one.
    pub(super) async fn link_and_early_request(&mut self) -> Result<(Link, Option<EarlyRequest>), Error> {
        let has_link =
            || self.route.current().is_some_and(|link| link.takes_requests() && !link.may_have_idled_out());
        if !self.may_go_early() || has_link() {
            return Ok((self.link().await?, None));
        }
        Box::pin(self.go_early()).await
    }

    pub(in crate::client) async fn early_peer(mut self) -> Result<Peer, Error> {
        let route = self.route.clone();
        let head = self.head.clone();
        let remembered = async {
            let (target, connection) = route.early_dial().invitation().await;
            let certificates = || connection.certificates.to_vec();
            authority::check_server(&head, &target, certificates, &route.context).ok()?;
            Some(Peer::new(&target, certificates(), &route.context))
        };
        let may_go_early = self.may_go_early();
        tokio::select! {
            biased;
            link = self.link() => Ok(Peer::of(&link?, &route.context)),
            Some(peer) = remembered, if may_go_early => Ok(peer),
        }
    }

    fn may_go_early(&self) -> bool {
        // A latest value must stay replaceable until it has a link.
        self.profile.may_go_early()
            && self.handle.is_none()
            && self.latest.is_none()
            && !self.has_body
            && self.detour.is_none()
    }

    async fn go_early(&mut self) -> Result<(Link, Option<EarlyRequest>), Error> {
        let route = self.route.clone();
        let head = self.head.clone();
        let deadline = self.deadline;
        let timeouts = self.timeouts;
        let mut early = None;
        let send = async {
            let (target, connection) = route.early_dial().invitation().await;
            let peer = || Peer::new(&target, connection.certificates.to_vec(), &route.context);
            if PeerKind::admit(connection.peer_is_larkwire, target.address, &route.context).is_ok()
                && authority::check_server(
                    &head,
                    &target,
                    || connection.certificates.to_vec(),
                    &route.context,
                )
                .is_ok()
                && oversight::check_server(&head, peer, deadline).await.is_ok()
            {
                let now = Instant::now();
                let timeouts = Timeouts { head: deadline.saturating_duration_since(now), ..timeouts };
                early = connection.send(&head, timeouts).map(|request| (request, now));
            }
            pending().await
        };
        let link = tokio::select! {
            biased;
            link = self.link() => link,
            never = send => never,
        };
        let Some((early, sent_at)) = early else { return Ok((link?, None)) };
        self.first_link.get_or_insert((sent_at, false));
        // Whatever this server says, another may have read a copy.
        self.past = self.past.max(Past::MayHaveRun);
        let link = link.map_err(|error| self.fail(error))?;
        if link.quic().is_some_and(|connection| early.is_open_on(connection)) {
            return Ok((link, Some(early)));
        }
        self.attempts += 1;
        Ok((link, None))
    }
}
