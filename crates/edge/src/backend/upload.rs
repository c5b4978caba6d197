//! A request body on its way to a backend, over one or more attempts.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::future::BoxFuture;
use larkwire_ledger::Tenure;
use larkwire_runtime::Body;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::connection::Unprocessed;
use super::delivery::Harmless;
use super::health::Backend;
use super::reuse::Leftover;
use crate::buffer::SMALL_BODY_BYTES;
use crate::progress::Progress;
use crate::whole::Whole;

/// Each attempt takes the body, and the next gets it only against proof that the first did no harm.
pub(crate) struct Upload {
    next: Option<Body>,
    /// `None` for a stream.
    whole: Option<Whole>,
    progress: Progress,
    departure: Option<Departure>,
    /// A payment's claim, and whether it stands at the time when that is awaited.
    tenure: Option<BoxFuture<'static, (Tenure, bool)>>,
    stall: Option<Arc<Notify>>,
    pub(super) only_to: Option<Source>,
}

/// The backend that gave a response, to which another request can be sent.
#[derive(Clone)]
pub(crate) struct Source(pub(super) Arc<Backend>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Content {
    /// It has no bytes, whatever its trailers.
    Empty,
    Whole,
    Stream,
}

/// Shows, from outside its call, whether an upload has begun to go and how far it has come.
#[derive(Clone, Default)]
pub(super) struct Departure(Arc<Mutex<Option<Progress>>>);

impl Upload {
    pub(crate) fn none() -> Self {
        Self::whole(Whole::default())
    }

    pub(crate) fn whole(whole: Whole) -> Self {
        let (body, progress) = open(&whole);
        Self {
            next: Some(body),
            whole: Some(whole),
            progress,
            departure: None,
            tenure: None,
            stall: None,
            only_to: None,
        }
    }

    /// A payment's, which leaves only while its claim stands.
    pub(crate) fn claimed(whole: Whole, tenure: Tenure) -> Self {
        Self { tenure: Some(check(tenure)), ..Self::whole(whole) }
    }

    /// Has `stall` told if the request waits at a backend that has stopped answering, while another could.
    pub(crate) fn reporting_stall(self, stall: Arc<Notify>) -> Self {
        Self { stall: Some(stall), ..self }
    }

    /// Lets the request go to no other backend than the one, if any, that is given.
    pub(crate) fn only_to(self, only_to: Option<Source>) -> Self {
        Self { only_to, ..self }
    }

    pub(super) fn reports_stall(&self) -> bool {
        self.stall.is_some()
    }

    pub(super) fn report_stall(&self) {
        if let Some(stall) = &self.stall {
            stall.notify_one();
        }
    }

    /// A body that comes from the client as it is sent.
    pub(crate) fn stream(body: Body) -> Self {
        let (body, progress) = Progress::of(body);
        Self {
            next: Some(body),
            whole: None,
            progress,
            departure: None,
            tenure: None,
            stall: None,
            only_to: None,
        }
    }

    pub(super) fn departure(&mut self) -> Departure {
        self.departure.get_or_insert_default().clone()
    }

    pub(super) fn content(&self) -> Content {
        match &self.whole {
            Some(whole) if whole.len() == 0 => Content::Empty,
            Some(_) => Content::Whole,
            None => Content::Stream,
        }
    }

    pub(super) fn has_trailers(&self) -> bool {
        self.whole.as_ref().is_some_and(|whole| whole.trailers.is_some())
    }

    pub(super) fn leftover(&self) -> Leftover {
        Leftover::of(self.whole.as_ref())
    }

    pub(super) fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Its progress, unless it is known to be small.
    pub(super) fn if_large(&self) -> Option<Progress> {
        self.whole.as_ref().is_none_or(is_large).then(|| self.progress())
    }

    /// The same body for another attempt, beside this one or after it, unless it is a stream.
    pub(super) fn copy(&self, _: Harmless) -> Option<Whole> {
        self.whole.clone()
    }

    /// Ask just before an attempt's first byte.
    pub(super) fn poll_may_leave(&mut self, cx: &mut Context<'_>) -> Poll<bool> {
        let Some(checking) = &mut self.tenure else { return Poll::Ready(true) };
        let (tenure, holds) = ready!(checking.as_mut().poll(cx));
        *checking = check(tenure);
        Poll::Ready(holds)
    }

    /// The body for the first attempt, or for one that [`Self::rewind`] allowed.
    pub(super) fn next(&mut self) -> Body {
        if let Some(departure) = &self.departure {
            *departure.0.lock() = Some(self.progress());
        }
        self.next.take().expect("a body is sent once")
    }

    /// Returns whether there can be another attempt. A stream must have come back unread.
    pub(super) fn rewind(&mut self, proof: Unprocessed) -> bool {
        if !self.repeat() {
            self.next = proof.into_body();
        }
        self.next.is_some()
    }

    /// The same with no proof, for a request that may run twice or whose backend sees to it that it does not.
    pub(super) fn repeat(&mut self) -> bool {
        let Some((body, progress)) = self.whole.as_ref().map(open) else { return false };
        self.next = Some(body);
        self.progress = progress;
        true
    }
}

impl Departure {
    /// How much the latest attempt has taken, once one has begun. A small body leaves with its head, and counts as 0.
    pub(super) fn bytes(&self) -> Option<usize> {
        self.0.lock().as_ref().map(Progress::bytes)
    }
}

fn check(mut tenure: Tenure) -> BoxFuture<'static, (Tenure, bool)> {
    Box::pin(async move {
        let holds = tenure.holds().await;
        (tenure, holds)
    })
}

fn is_large(whole: &Whole) -> bool {
    whole.len() > SMALL_BODY_BYTES as u64
}

fn open(whole: &Whole) -> (Body, Progress) {
    if is_large(whole) { Progress::of(whole.open()) } else { (whole.open(), Progress::default()) }
}
