//! A request that has yet to find a place at a backend.

use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;

use super::alarm::NO_HURRY;
use super::order::Order;
use super::pool::Tried;
use super::queue::{self, Patience, Ticket};
use super::upload::{Content, Upload};
use super::upstream::Slot;
use crate::refusal::Refusal;

/// How long a request waits for a first probe before it takes an unproven backend, and how often it looks.
const PROOF_LIMIT: Duration = Duration::from_secs(3);
const PROOF_LOOK: Duration = Duration::from_millis(5);

pub(super) enum Placing {
    /// No backend is healthy, and a first probe may be about to change that.
    AwaitingProof {
        until: Instant,
    },
    Picking,
    /// Every place is taken.
    Queued(Ticket),
    /// The pool's names are being looked up for the first time.
    AwaitingNames(BoxFuture<'static, bool>),
}

impl Placing {
    pub(super) fn first(now: Instant) -> Self {
        Self::AwaitingProof { until: now + PROOF_LIMIT }
    }

    /// While it is pending, `due` says when to poll it again.
    pub(super) fn poll(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        due: &mut Instant,
        order: &Order<'_>,
        upload: &Upload,
        tried: &Tried,
    ) -> Poll<Result<Slot, Refusal>> {
        let Order { head, delivery, pool, usage, .. } = *order;
        let pick = || pool.pick(now, head, delivery, order.is_stream(), tried, usage);
        loop {
            let picked = match self {
                Self::AwaitingProof { until } if now < *until && pool.lacks_proof(head) => {
                    *due = now + PROOF_LOOK;
                    return Poll::Pending;
                }
                Self::AwaitingProof { .. } | Self::Picking => match pick() {
                    Err(refusal) if queue::may_pass(refusal) && upload.content() != Content::Stream => {
                        let patience = if head.profile.is_background() && pool.is_measured() {
                            Patience::FOR_MEASURING
                        } else {
                            Patience::USUAL
                        };
                        *self = Self::Queued(usage.queue_for(head, order.is_stream()).join(now, patience));
                        continue;
                    }
                    picked => picked,
                },
                Self::Queued(ticket) => ready!(ticket.poll(cx, now, due, pick)),
                Self::AwaitingNames(is_filled) => {
                    *due = now + NO_HURRY;
                    if !ready!(is_filled.as_mut().poll(cx)) {
                        return Poll::Ready(Err(Refusal::NO_BACKENDS));
                    }
                    *self = Self::Picking;
                    continue;
                }
            };
            if !matches!(picked, Err(Refusal::NO_BACKENDS)) {
                return Poll::Ready(picked);
            }
            let pool = pool.clone();
            *self = Self::AwaitingNames(Box::pin(async move { pool.is_filled().await }));
        }
    }
}
