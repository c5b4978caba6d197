//! Fits a payment's handle to the ledger of the edge that it is about to meet.

use std::sync::Arc;
use std::time::Duration;

use http::Response;
use http::request::Parts;
use larkwire_runtime::payment::drawn_at;

use super::failure::Failure;
use super::head::is_query;
use super::machine::{MayChange, Plan, Remedy, Ruling, Slots};
use super::outgoing::{Outgoing, before_sending};
use super::payments::{self, Freshness, Question};
use crate::client::link::Link;
use crate::client::peer_kind::PeerKind;
use crate::payment::{self, Drawn, Handle, Stamp};
use crate::{Body, Error, ErrorKind, Outcome};

impl Outgoing {
    /// Fits the handle to the ledger while that is still safe, and after that keeps it from servers with no ledger.
    pub(super) async fn fit_handle(&mut self, link: &Link, plan: Plan) -> Result<(), Failure> {
        if self.options.prepared.is_some() {
            check_takes_handles(link).map_err(Failure::lasting)?;
        }
        let is_fixed = plan.may_change == MayChange::Nothing;
        let stamp =
            self.ledger_of(link, if is_fixed { Freshness::Any } else { Freshness::Unexpired }, plan).await?;
        let needs_another_key = self.is_shut_out(link) || stamp.is_some_and(|stamp| self.lacks_date(stamp));
        let handle = self.handle.as_mut().expect("only a payment is fitted");
        if is_fixed {
            if stamp.is_none() && handle.stamp().is_some() {
                let cause =
                    format!("{} keeps no ledger, so it could run the request twice", link.target.address);
                let error = Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause);
                return Err(Failure { error, remedy: Remedy::BackOff(Duration::ZERO) });
            }
            // A retry carries all that was heard from the edge at which the payment may have run. A ledger that lacks any
            // of that may lack the payment too, however old its stamp is.
            if let Some(last) = &self.last_reading
                && let Some(later) = &*last.lock()
            {
                handle.catch_up(later);
            }
            return Ok(());
        }
        let fitted = if needs_another_key && plan.may_change == MayChange::KeyAndStamp {
            Handle::within(payments::open_slots(link), stamp).at(&self.head.uri)
        } else {
            handle.clone().restamped(stamp)
        };
        let reading = self.last_reading.insert(payments::last_reading(link)).lock().clone();
        *handle = fitted.with_reading(reading);
        Ok(())
    }

    fn is_shut_out(&self, link: &Link) -> bool {
        let Some(handle) = &self.handle else { return false };
        payments::open_slots(link).is_some_and(|open| !open.take(handle.key()))
    }

    /// A key that was drawn before its stamp was known could run again once it has expired.
    fn lacks_date(&self, stamp: Stamp) -> bool {
        let Some(handle) = &self.handle else { return false };
        drawn_at(handle.key().as_bytes()).is_none_or(|time| time > stamp.time)
    }

    /// The head of an attempt on `link`. The key `is_new` if the client has drawn it, and no attempt may have run.
    pub(super) fn head_for(&self, link: &Link, is_new: bool) -> Arc<Parts> {
        let mut head = self.head.clone();
        let Some(handle) = &self.handle else { return head };
        let prepared = self.options.prepared.as_ref();
        debug_assert!(self.options.latest.is_none(), "no payment stands in for another");
        debug_assert!(
            link.kind == PeerKind::Edge || handle.stamp().is_none() && prepared.is_none(),
            "a plain server gets only the key"
        );
        debug_assert!(
            prepared.is_none_or(|app| app.handle().key() == handle.key()),
            "the key of a handle that the app holds never changes"
        );
        if let Some(sent) = &self.options.sent_handle {
            sent.note(handle);
        }
        let headers = &mut Arc::make_mut(&mut head).headers;
        handle.apply(headers);
        if is_new && handle.stamp().is_some() {
            let can_draw_again = prepared.is_none() && self.body.is_sure_to_be_kept();
            headers
                .insert(payment::DRAWN, if can_draw_again { Drawn::Steerable } else { Drawn::Fixed }.into());
        }
        head
    }

    pub(super) async fn ledger_of(
        &self,
        link: &Link,
        freshness: Freshness,
        plan: Plan,
    ) -> Result<Option<Stamp>, Failure> {
        let question = Question { uri: self.head.uri.clone(), timeouts: self.timeouts_until(plan.deadline) };
        before_sending(link, question.answer(link, freshness)).await
    }

    /// Whether a verdict would be the server's own. That may take a question.
    pub(super) async fn heeds_verdicts(&self, link: &Link, plan: Plan) -> bool {
        link.kind == PeerKind::Edge
            && (link.speaks_for_itself()
                || is_query(&self.head)
                // It says so even before it has reached its ledger.
                || link.quic().is_some_and(|it| it.peer_setting(payment::SETTING_LEDGER_ID).is_some())
                || matches!(self.ledger_of(link, Freshness::Any, plan).await, Ok(Some(_))))
    }

    /// Notes what an edge's own answer says about its ledger, and adds what that means for this key.
    pub(super) fn hear(&self, link: &Link, response: &Response<Body>, ruling: Ruling) -> Ruling {
        payments::hear(link, response);
        if ruling.slots == Slots::Named && self.is_shut_out(link) {
            return Ruling { slots: Slots::ShutKeyOut, ..ruling };
        }
        ruling
    }
}

/// A handle promises that its payment can be resumed, which no plain server can keep.
pub(super) fn check_takes_handles(link: &Link) -> Result<(), Error> {
    if link.kind == PeerKind::Edge {
        return Ok(());
    }
    let cause = format!(
        "{} is not a Larkwire edge, so it takes no handle. If it is a proxy before one, have it pass TLS through",
        link.target.address
    );
    Err(Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause))
}
