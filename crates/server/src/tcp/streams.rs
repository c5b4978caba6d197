//! What h2 holds for the streams of one connection. It does not say, so this follows the frames that pass.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use h2::Reason;
use larkwire_runtime::http2::sections::Observer;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::connection::section_cost;
use crate::memory::{Account, Hold};

/// A stream and its queued frames, in tables that never shrink, and the head of a refusal, for which no request is charged.
const STREAM_BYTES: usize = 2560;
/// A stream that is reset stays in h2's queues until they move, which is up to the client.
const ABANDONED_BYTES: usize = 512;
/// This much of both is part of every connection's charge.
const INCLUDED_BYTES: usize = 64 * 1024;
/// Trailers up to this are part of every request's charge.
const INCLUDED_TRAILER_BYTES: usize = 8 * 1024;

pub(super) struct Streams {
    account: Arc<Account>,
    /// Those whose last frame has yet to be written.
    open: RefCell<FxHashMap<u32, Open>>,
    /// For each request that may still send trailers, whether it is interactive, and then their charge.
    uploads: RefCell<FxHashMap<u32, (bool, Option<Hold>)>>,
    newest: Cell<u32>,
    /// Whether h2 has yet to hand over the newest. If another comes first, it has refused that one by itself.
    is_unclaimed: Cell<bool>,
    most_open: Cell<usize>,
    abandoned: Cell<usize>,
    errors: Cell<usize>,
    charged: Cell<usize>,
    data_frames: Cell<u64>,
}

/// As over HTTP/3.
const TIME_TO_READ: Duration = Duration::from_millis(500);

struct Open {
    is_answered: bool,
    has_final_head: bool,
    final_head_written_at: Option<Instant>,
    /// Its client would send it again if it ended with no head, and it may have run.
    is_owed_a_head: bool,
    /// How many heads h2 has been given, and has yet to write.
    queued_heads: u8,
    /// Dropped once that is none.
    awaits_heads: Option<oneshot::Sender<()>>,
    _gone: oneshot::Sender<()>,
}

impl Streams {
    pub(super) fn new(account: Arc<Account>) -> Self {
        let (open, uploads, newest, is_unclaimed, most_open, abandoned, errors, data_frames) =
            Default::default();
        let charged = Cell::new(INCLUDED_BYTES);
        Self {
            account,
            open,
            uploads,
            newest,
            is_unclaimed,
            most_open,
            abandoned,
            errors,
            charged,
            data_frames,
        }
    }

    /// h2 has handed over a request. The receiver ends once the stream's last frame has left h2, or it is reset.
    pub(super) fn accept(&self, id: u32) -> oneshot::Receiver<()> {
        let (_gone, gone) = oneshot::channel();
        self.is_unclaimed.set(false);
        self.open.borrow_mut().insert(
            id,
            Open {
                is_answered: false,
                has_final_head: false,
                final_head_written_at: None,
                is_owed_a_head: false,
                queued_heads: 0,
                awaits_heads: None,
                _gone,
            },
        );
        self.most_open.set(self.most_open.get().max(self.open.borrow().len()));
        self.charge();
        gone
    }

    /// Until [`Self::end_upload`], the request's trailers are charged to it.
    pub(super) fn begin_upload(&self, id: u32, interactive: bool) {
        self.uploads.borrow_mut().insert(id, (interactive, None));
    }

    pub(super) fn end_upload(&self, id: u32) {
        self.uploads.borrow_mut().remove(&id);
    }

    /// The request is a write that gets a head however the connection ends.
    pub(super) fn owe_a_head(&self, id: u32) {
        if let Some(open) = self.open.borrow_mut().get_mut(&id) {
            open.is_owed_a_head = true;
        }
    }

    /// The last head that was [queued](Self::on_answer) is the response's own.
    pub(super) fn on_final_head(&self, id: u32) {
        if let Some(open) = self.open.borrow_mut().get_mut(&id) {
            open.has_final_head = true;
        }
    }

    /// A head or a reset has been queued for the stream.
    pub(super) fn on_answer(&self, id: u32) {
        if let Some(open) = self.open.borrow_mut().get_mut(&id) {
            open.is_answered = true;
            open.queued_heads += 1;
        }
    }

    /// Returns once a reset would discard no head of the stream.
    async fn heads_written(&self, id: u32) {
        let (sender, written) = oneshot::channel();
        match self.open.borrow_mut().get_mut(&id) {
            Some(open) if open.queued_heads > 0 => open.awaits_heads = Some(sender),
            _ => return,
        }
        _ = written.await;
    }

    /// Returns once a browser has had time to give the response's head to its page, which a reset would prevent.
    pub(super) async fn head_read(&self, id: u32) {
        self.heads_written(id).await;
        let written_at = self.open.borrow().get(&id).and_then(|open| open.final_head_written_at);
        if let Some(written_at) = written_at {
            sleep_until(written_at + TIME_TO_READ).await;
        }
    }

    /// How many streams h2 may have kept after their end.
    pub(super) fn abandoned(&self) -> usize {
        self.abandoned.get()
    }

    /// How many resets h2 has sent of its own accord, as for a malformed request or for data that a tunnel held up.
    pub(super) fn errors(&self) -> usize {
        self.errors.get()
    }

    /// It grows while any response moves.
    pub(super) fn progress(&self) -> u64 {
        self.data_frames.get()
    }

    fn abandon(&self) {
        self.abandoned.set(self.abandoned.get() + 1);
        self.charge();
    }

    fn charge(&self) {
        let bytes = self.most_open.get() * STREAM_BYTES + self.abandoned.get() * ABANDONED_BYTES;
        if let Some(more) = bytes.checked_sub(self.charged.get()) {
            self.charged.set(bytes);
            self.account.grow(more);
        }
    }
}

impl Observer for Streams {
    fn opens(&self, id: u32) -> bool {
        let is_new = id > self.newest.get();
        if is_new {
            self.newest.set(id);
            if self.is_unclaimed.replace(true) {
                self.abandon();
            }
        }
        is_new
    }

    fn has_room(&self, id: u32, fields: usize, bytes: usize) -> bool {
        let cost = section_cost(fields, bytes);
        cost <= INCLUDED_TRAILER_BYTES
            || self.uploads.borrow_mut().get_mut(&id).is_some_and(|(interactive, hold)| {
                hold.is_none() && {
                    *hold = self.account.reserve(cost, *interactive);
                    hold.is_some()
                }
            })
    }

    fn on_reset(&self, id: u32) {
        if self.open.borrow_mut().remove(&id).is_some_and(|open| open.is_answered) {
            self.abandon();
        }
    }

    fn on_reset_written(&self, code: u8) {
        if ![Reason::NO_ERROR, Reason::CANCEL, Reason::INTERNAL_ERROR].contains(&u32::from(code).into()) {
            self.errors.set(self.errors.get() + 1);
        }
    }

    fn on_data_written(&self) {
        self.data_frames.set(self.data_frames.get() + 1);
    }

    fn on_section_written(&self, id: u32) {
        if let Some(open) = self.open.borrow_mut().get_mut(&id) {
            open.queued_heads = open.queued_heads.saturating_sub(1);
            if open.queued_heads == 0 {
                open.awaits_heads = None;
                if open.has_final_head {
                    open.is_owed_a_head = false;
                    open.final_head_written_at.get_or_insert_with(Instant::now);
                }
            }
        }
    }

    fn on_end_written(&self, id: u32) {
        self.open.borrow_mut().remove(&id);
    }

    fn take_unanswered_writes(&self) -> Vec<u32> {
        let mut open = self.open.borrow_mut();
        open.extract_if(|_, open| open.is_owed_a_head).map(|(id, _)| id).collect()
    }
}
