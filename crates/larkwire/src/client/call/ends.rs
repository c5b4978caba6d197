//! A proxy's framing cannot show that a body with no length is whole, so something else must.

use std::sync::Arc;
use std::time::Duration;

use http::header::{CONTENT_LENGTH, IF_RANGE, RANGE};
use http::request::Parts;
use http_body_util::BodyExt;
use tokio::time::Instant;

use super::Call;
use crate::client::link::Link;
use crate::client::retry::{Failure, Remedy};
use crate::deadline::{Deadline, after};
use crate::payment::Handle;
use crate::{Error, ErrorKind, Outcome, end_mark, semantics};

/// How much of a payment is held to learn its length, unless its `ReplayLimit` is higher.
const MAX_HELD_BYTES: usize = 16 << 20;

impl Call {
    /// An app that asks for the mark itself, as a gateway does for its own client, gets the coded body.
    pub(super) fn may_ask_for_end_mark(&self) -> bool {
        !self.route.context.may_name_plain_servers
            && end_mark::suits(&self.head)
            && !self.head.headers.contains_key(end_mark::WANTED)
    }

    fn may_be_ended_by_proxy(&self, link: &Link) -> bool {
        self.has_body
            && !self.body.has_length()
            && !self.head.headers.contains_key(CONTENT_LENGTH)
            && !link.peer_is_larkwire()
    }

    /// Reads a payment's body to its end before a proxy gets any, since some pass a cancellation on as the end.
    /// An edge of any release checks a length, and answers no payment before it has all of it.
    pub(super) async fn give_a_payment_its_length(&mut self, link: &Link) -> Result<(), Failure> {
        let meets_ledger = self.handle.as_ref().and_then(Handle::stamp).is_some();
        if !meets_ledger || !self.may_be_ended_by_proxy(link) {
            return Ok(());
        }
        let held = self.hold_body().await;
        held.map_err(|error| Failure {
            error: error.with_outcome(Outcome::NotProcessed),
            remedy: Remedy::None,
        })
    }

    async fn hold_body(&mut self) -> Result<(), Error> {
        self.body.keep_at_least(MAX_HELD_BYTES);
        if let Some(progress) = self.head.extensions.get::<crate::UploadProgress>() {
            progress.hold();
        }
        let Some(mut body) = self.body.replay() else { return Ok(()) };
        let patience = if self.is_timed_by_caller() { Duration::MAX } else { self.timeouts.head };
        while self.body.can_replay() {
            let began = Instant::now();
            let Some(frame) = Deadline::at(after(began, patience)).bound(body.frame()).await else {
                let cause = "the payment's body was not ready in time";
                return Err(Error::new(Outcome::NotProcessed, ErrorKind::Timeout, cause));
            };
            // As when it is sent, the time in which a body moves does not count.
            self.deadline = after(self.deadline, began.elapsed());
            if frame.transpose()?.is_none() {
                self.body.declare_length();
                return Ok(());
            }
        }
        let cause = format!(
            "behind a proxy, a payment of over {} MiB needs a length: give it a `content-length`",
            MAX_HELD_BYTES >> 20
        );
        Err(Error::new(Outcome::NotProcessed, ErrorKind::TooLarge, cause))
    }
}

pub(super) fn asking_for_end_mark(head: &Parts) -> Arc<Parts> {
    let mut head = head.clone();
    end_mark::ask(&mut head.headers);
    Arc::new(head)
}

/// Only all of a response with no length can show that it was not cut, and that answers any range (RFC 9110 section 14.2).
pub(super) fn without_range(head: &Parts) -> Parts {
    let mut head = head.clone();
    semantics::remove_in_order(&mut head.headers, |name| name == RANGE || name == IF_RANGE);
    head
}
