//! A worker's TCP connections. They run as tasks of their own, and this is how it finds those that must make way.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use larkwire_runtime::driver;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::memory::{Account, Holder, SILENT};

/// However short a limit on idleness is, a connection with requests is looked at no more often.
const LEAST_LOOK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Roster(Mutex<FxHashMap<usize, Arc<Member>>>);

pub(super) struct Member {
    pub(super) account: Arc<Account>,
    activity: Mutex<Activity>,
    /// It is notified of the first request.
    pub(super) first_request: Notify,
    pub(super) is_shaking_hands: AtomicBool,
    /// Cancelled when the connection must close.
    pub(super) closing: CancellationToken,
    /// How many of its writes must be answered first.
    pub(super) debts: AtomicUsize,
}

#[derive(Clone, Copy)]
struct Activity {
    running: usize,
    /// When a request last came or ended. It is kept only while none runs.
    since: Instant,
    has_had_request: bool,
}

impl Roster {
    pub(super) fn join(&self, account: Arc<Account>, closing: CancellationToken) -> Arc<Member> {
        let activity = Mutex::new(Activity { running: 0, since: driver::now(), has_had_request: false });
        let member = Arc::new(Member {
            account,
            activity,
            first_request: Notify::new(),
            is_shaking_hands: true.into(),
            closing,
            debts: 0.into(),
        });
        self.0.lock().insert(Arc::as_ptr(&member).addr(), member.clone());
        member
    }

    pub(super) fn leave(&self, member: &Arc<Member>) {
        self.0.lock().remove(&Arc::as_ptr(member).addr());
    }

    pub(super) fn close_all(&self) {
        let members = self.0.lock();
        Account::cut_off(members.values().map(|member| &*member.account));
        members.values().for_each(|member| member.closing.cancel());
    }

    pub(super) fn has_requests(&self) -> bool {
        self.0.lock().values().any(|member| member.activity.lock().running > 0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// A client that waits for an answer has nothing to say over TCP, so only one with no request is silent.
    ///
    /// A handshake costs a client nothing to begin, so no age would stop a flood of them. All that are unfinished count
    /// as silent, but for the newest, which may hold `spared` bytes.
    pub(super) fn holders(&self, now: Instant, mut spared: usize) -> Vec<Holder<Arc<Member>>> {
        let holder = |member: &Arc<Member>| {
            let Activity { running, since, .. } = *member.activity.lock();
            let silent_for = if running == 0 { now.saturating_duration_since(since) } else { Duration::ZERO };
            Holder {
                connection: member.clone(),
                bytes: member.account.bytes(),
                silent_for,
                is_surplus: false,
            }
        };
        let mut holders: Vec<_> =
            self.0.lock().values().filter(|member| !member.closing.is_cancelled()).map(holder).collect();
        let mut unfinished: Vec<_> =
            holders.iter_mut().filter(|holder| holder.connection.is_shaking_hands.load(Relaxed)).collect();
        unfinished.sort_unstable_by_key(|holder| holder.silent_for);
        for holder in unfinished {
            if spared == 0 {
                holder.silent_for += SILENT;
            }
            spared = spared.saturating_sub(holder.bytes);
        }
        holders
    }
}

/// Makes surplus the connections that have had no request for longest, until the rest fit in `part`.
pub(super) fn cut_down(holders: &mut [Holder<Arc<Member>>], part: usize) {
    let mut held: usize = holders.iter().map(|holder| holder.bytes).sum();
    holders.sort_unstable_by_key(|holder| Reverse(holder.silent_for));
    for holder in holders {
        if held > part && holder.connection.activity.lock().running == 0 {
            (holder.is_surplus, held) = (true, held - holder.bytes);
        }
    }
}

impl Member {
    pub(super) fn has_debts(&self) -> bool {
        self.debts.load(Relaxed) > 0
    }

    /// A request has come or ended, which changes the number that run by `change`.
    pub(super) fn on_request(&self, change: isize) {
        let mut activity = self.activity.lock();
        activity.running = activity.running.wrapping_add_signed(change);
        if activity.running == 0 {
            activity.since = driver::now();
        }
        if !std::mem::replace(&mut activity.has_had_request, true) {
            self.first_request.notify_one();
        }
    }

    /// Returns once no request has run for `limit`, from now on. It looks when that could first be so, and no request
    /// has to wake it.
    pub(super) async fn idle_for(&self, limit: Duration) {
        let mut wait = limit;
        loop {
            sleep(wait).await;
            let Activity { running, since, .. } = *self.activity.lock();
            wait = match running {
                0 => limit.saturating_sub(driver::now().saturating_duration_since(since)),
                _ => limit.max(LEAST_LOOK),
            };
            if wait.is_zero() {
                return;
            }
        }
    }
}
