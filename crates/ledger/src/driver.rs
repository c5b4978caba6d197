//! The thread that gathers a process's ledger work into batches and sees it through outages.
//!
//! One batch is in flight at a time, and whatever arrives meanwhile shares the next commit. Work is
//! applied in the order of its submission.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::clock::{HEARTBEAT, View};
use crate::store::{KeyOp, Op, Outcome, Session};
use crate::{Error, Options};

const MAX_BATCH_OPS: usize = 256;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// The pause after the first failed batch. It doubles up to [`HEARTBEAT`].
const FIRST_RETRY: Duration = Duration::from_millis(20);
/// The pause between steps of expiry, which leaves most of the session's time to payments.
const EXPIRY_PAUSE: Duration = Duration::from_millis(10);

/// The callers' end of the thread, which ends once every handle is gone and its work is done.
#[derive(Clone)]
pub(crate) struct Driver {
    jobs: mpsc::UnboundedSender<Job>,
    health: Arc<Mutex<Health>>,
    pub(crate) options: Options,
}

/// What becomes of work whose caller has stopped waiting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfLate {
    Drop,
    /// It is tried until the store is back. Only a claim gives rise to such work, and no claims are
    /// taken during an outage, so it cannot pile up.
    Persist,
}

struct Job {
    op: Op,
    if_late: IfLate,
    reply: Option<oneshot::Sender<(View, Outcome)>>,
}

#[derive(Default)]
struct Health {
    view: Option<View>,
    /// When the oldest batch since the last success was sent.
    waiting_since: Option<std::time::Instant>,
    failure: Option<Error>,
}

impl Driver {
    /// Returns after the first batch, or after the timeout if the store is out of reach.
    pub(crate) async fn start(session: Session, options: Options) -> Result<Self, Error> {
        let (jobs, inbox) = mpsc::unbounded_channel();
        let (opened, first_batch) = oneshot::channel();
        let driver = Self { jobs, health: Arc::default(), options };
        let worker = Worker {
            session,
            inbox,
            queue: VecDeque::new(),
            health: driver.health.clone(),
            options,
            next_upkeep: Instant::now() + HEARTBEAT.mul_f64(rand::random()),
            upkeep: None,
        };
        let unusable = |error: std::io::Error| Error::Unusable(format!("cannot start its thread: {error}"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(unusable)?;
        let thread = std::thread::Builder::new().name("ledger".into());
        thread.spawn(move || runtime.block_on(worker.run(opened))).map_err(unusable)?;
        match timeout(options.timeout, first_batch).await {
            Ok(Ok(Err(error @ Error::Unusable(_)))) => Err(error),
            _ => Ok(driver),
        }
    }

    pub(crate) fn view(&self) -> Option<View> {
        self.health.lock().view
    }

    /// Fails once the store has been out of reach for a whole timeout, so that new work need not wait.
    pub(crate) fn check(&self) -> Result<(), Error> {
        let waiting_since = self.health.lock().waiting_since;
        match waiting_since {
            Some(since) if since.elapsed() >= self.options.timeout => Err(self.failure()),
            _ => Ok(()),
        }
    }

    /// Queues `op` at once, and waits for its commit.
    pub(crate) fn submit(
        &self,
        op: Op,
        if_late: IfLate,
    ) -> impl Future<Output = Result<(View, Outcome), Error>> {
        let (reply, answer) = oneshot::channel();
        // If the thread has panicked, the dropped `reply` reports it.
        let _ = self.jobs.send(Job { op, if_late, reply: Some(reply) });
        async move {
            timeout(self.options.timeout, answer)
                .await
                .ok()
                .and_then(Result::ok)
                .ok_or_else(|| self.failure())
        }
    }

    /// Queues `op` to be tried until it commits.
    pub(crate) fn send(&self, op: Op) {
        let _ = self.jobs.send(Job { op, if_late: IfLate::Persist, reply: None });
    }

    fn failure(&self) -> Error {
        let failure = self.health.lock().failure.clone();
        failure.unwrap_or_else(|| Error::Unavailable(format!("no commit within {:?}", self.options.timeout)))
    }
}

impl Job {
    fn is_wanted(&self) -> bool {
        self.if_late == IfLate::Persist || self.reply.as_ref().is_some_and(|reply| !reply.is_closed())
    }

    fn bytes(&self) -> usize {
        match &self.op {
            Op::Key(_, KeyOp::Settle { record, .. }) => record.len(),
            _ => 0,
        }
    }
}

struct Worker {
    session: Session,
    inbox: mpsc::UnboundedReceiver<Job>,
    queue: VecDeque<Job>,
    health: Arc<Mutex<Health>>,
    options: Options,
    next_upkeep: Instant,
    /// What to do then, beyond the heartbeat that every batch is.
    upkeep: Option<Op>,
}

impl Worker {
    async fn run(mut self, opened: oneshot::Sender<Result<(), Error>>) {
        let _ = opened.send(self.commit_batch().await);
        let mut retry = FIRST_RETRY;
        while self.wait_for_work().await {
            if self.commit_batch().await.is_ok() {
                retry = FIRST_RETRY;
            } else {
                sleep(retry.mul_f64(rand::random_range(0.5..1.0))).await;
                retry = (retry * 2).min(HEARTBEAT);
            }
        }
    }

    /// Returns false when no work can come any more.
    async fn wait_for_work(&mut self) -> bool {
        if self.queue.is_empty() {
            match timeout_at(self.next_upkeep, self.inbox.recv()).await {
                Ok(Some(job)) => self.queue.push_back(job),
                Ok(None) => return false,
                Err(_upkeep_is_due) => {}
            }
        }
        while let Ok(job) = self.inbox.try_recv() {
            self.queue.push_back(job);
        }
        self.queue.retain(Job::is_wanted);
        true
    }

    async fn commit_batch(&mut self) -> Result<(), Error> {
        let jobs = self.batch_len();
        let mut ops: Vec<Op> = self.queue.iter().take(jobs).map(|job| job.op.clone()).collect();
        let upkeep_is_due = Instant::now() >= self.next_upkeep;
        if upkeep_is_due {
            ops.extend(self.upkeep.take());
        }

        self.health.lock().waiting_since.get_or_insert_with(std::time::Instant::now);
        let result = self.session.commit(&ops).await;
        self.report(result.as_ref().map(|(view, _)| *view));
        let (view, mut outcomes) = result?;

        if upkeep_is_due {
            self.plan_upkeep(view, ops.get(jobs).zip(outcomes.get(jobs)));
        }
        for (job, outcome) in self.queue.drain(..jobs).zip(outcomes.drain(..jobs)) {
            if let Some(reply) = job.reply {
                let _ = reply.send((view, outcome));
            }
        }
        Ok(())
    }

    fn batch_len(&self) -> usize {
        let mut bytes = 0;
        let fits = |job: &&Job| {
            let room = bytes < MAX_BATCH_BYTES;
            bytes += job.bytes();
            room
        };
        self.queue.iter().take(MAX_BATCH_OPS).take_while(fits).count()
    }

    /// A heartbeat may find a tick due. Whoever wins the tick expires keys until none are left to expire.
    fn plan_upkeep(&mut self, view: View, done: Option<(&Op, &Outcome)>) {
        let tick =
            view.tick(self.options.retention).map(|next| Op::Tick { previous: view.clock.ticked_at, next });
        let (op, pause) = match (tick, done) {
            (_, Some((Op::Tick { .. }, Outcome::Applied))) => (Some(Op::Expire), EXPIRY_PAUSE),
            (Some(tick), None | Some((Op::Expire, _))) => (Some(tick), Duration::ZERO),
            (None, Some((Op::Expire, Outcome::Applied))) => (Some(Op::Expire), EXPIRY_PAUSE),
            _ => (None, HEARTBEAT),
        };
        self.upkeep = op;
        self.next_upkeep = Instant::now() + pause;
    }

    fn report(&self, result: Result<View, &Error>) {
        let mut health = self.health.lock();
        let previous = health.failure.take();
        match result {
            Ok(view) => *health = Health { view: Some(view), ..Health::default() },
            Err(error) => health.failure = Some(error.clone()),
        }
        drop(health);
        match (result, previous) {
            (Ok(_), Some(_)) => tracing::info!("the ledger is back"),
            (Err(error), previous) if previous.as_ref() != Some(error) => tracing::warn!("{error}"),
            _ => {}
        }
    }
}
