//! The thread that gathers a process's ledger work into batches and sees it through outages.
//!
//! Whatever arrives until the [next batch may leave](crate::pace) shares the next commit. Work is applied in
//! the order of its submission.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::task_tracker::{TaskTracker, TaskTrackerToken};

use crate::clock::{self, HEARTBEAT, View};
use crate::health::{Health, Reach};
use crate::key::KeyId;
use crate::pace::Pace;
use crate::signs::LONGEST_GAP;
use crate::store::{KeyOp, Op, Outcome, Reply, Seen, Session, batch_len};
use crate::witness::{Keeper, Testimony};
use crate::{Error, Options, random};

/// The pause after the first failed batch. It doubles up to [`LAST_RETRY`].
const FIRST_RETRY: Duration = Duration::from_millis(20);
const LAST_RETRY: Duration = Duration::from_millis(500);
/// The pause between steps of expiry, which leaves most of the session's time to payments.
const EXPIRY_PAUSE: Duration = Duration::from_millis(10);
const NOTHING: Op = Op::Key(*KeyId::ALL.start(), KeyOp::Read);

/// The callers' end of the thread, which ends once every handle is gone and its work is done.
#[derive(Clone)]
pub(crate) struct Driver {
    jobs: mpsc::UnboundedSender<Job>,
    health: Arc<Mutex<Health>>,
    stop: Arc<Notify>,
    /// Has a token for each queued write that must not be lost.
    outcomes: TaskTracker,
    pub(crate) options: Options,
    /// See [`Session::is_file`].
    pub(crate) is_file: bool,
    pub(crate) testimony: Testimony,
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
    _outcome: Option<TaskTrackerToken>,
}

impl Driver {
    /// Returns after the first batch, or after the timeout if the store is out of reach.
    pub(crate) async fn start(session: Session, keeper: Keeper, options: Options) -> Result<Self, Error> {
        let (jobs, inbox) = mpsc::unbounded_channel();
        let (opened, first_batch) = oneshot::channel();
        let driver = Self {
            jobs,
            health: Arc::default(),
            stop: Arc::default(),
            outcomes: TaskTracker::new(),
            options,
            is_file: session.is_file(),
            testimony: keeper.testimony(),
        };
        let is_simulated = session.is_simulated();
        let stop = driver.stop.clone();
        let worker = Worker {
            session,
            keeper,
            is_examined: false,
            inbox,
            queue: VecDeque::new(),
            in_flight: VecDeque::new(),
            pace: Pace::new(Instant::now()),
            health: driver.health.clone(),
            options,
            next_upkeep: Instant::now(),
            upkeep: Some(keep_for(options)),
            owes_retention: true,
            most_jobs: usize::MAX,
        };
        let run = async move { worker.run(opened, &stop).await };
        if is_simulated {
            tokio::spawn(run);
        } else {
            let unusable =
                |error: std::io::Error| Error::Unusable(format!("cannot start its thread: {error}"));
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(unusable)?;
            let thread = std::thread::Builder::new().name("ledger".into());
            thread.spawn(move || runtime.block_on(run)).map_err(unusable)?;
        }
        match timeout(options.timeout, first_batch).await {
            Ok(Ok(Err(error @ Error::Unusable(_)))) => Err(error),
            _ => Ok(driver),
        }
    }

    /// Whether both are handles on one shard's thread.
    pub(crate) fn is(&self, other: &Self) -> bool {
        self.jobs.same_channel(&other.jobs)
    }

    pub(crate) fn seen(&self) -> Option<Seen> {
        self.health.lock().seen.clone()
    }

    pub(crate) fn needs_migration(&self) -> bool {
        self.health.lock().failure == Some(Error::NeedsMigration)
    }

    /// Why a witness keeps all work from the store, if one does.
    pub(crate) fn refutation(&self) -> Option<Error> {
        self.health.lock().failure.clone().filter(|error| matches!(error, Error::Refuted(_)))
    }

    /// Fails if, as of its last answer, a failover could lose what the store commits. It still does all other work.
    pub(crate) fn check_takes_payments(&self) -> Result<(), Error> {
        self.health.lock().objection.clone().map_or(Ok(()), Err)
    }

    /// Fails once the store has been out of reach for a whole timeout, so that new work need not wait.
    pub(crate) fn check(&self) -> Result<(), Error> {
        let is_down = self.health.lock().is_down(Instant::now(), self.options.timeout);
        if is_down { Err(self.failure()) } else { Ok(()) }
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.health.lock().is_gone(Instant::now())
    }

    /// `None` unless the store's last batch succeeded.
    pub(crate) fn reach(&self) -> Option<Reach> {
        self.health.lock().reach(Instant::now())
    }

    /// Has a batch sent, unless one is out.
    pub(crate) fn probe(&self) {
        if self.health.lock().is_idle() {
            let _ =
                self.jobs.send(Job { op: NOTHING, if_late: IfLate::Persist, reply: None, _outcome: None });
        }
    }

    /// Queues `op` at once, and waits for its commit.
    pub(crate) fn submit(
        &self,
        op: Op,
        if_late: IfLate,
    ) -> impl Future<Output = Result<(View, Outcome), Error>> {
        let (reply, answer) = oneshot::channel();
        let _outcome = (if_late == IfLate::Persist).then(|| self.outcomes.token());
        // If the thread has panicked, the dropped `reply` reports it.
        let _ = self.jobs.send(Job { op, if_late, reply: Some(reply), _outcome });
        async move {
            timeout(self.options.timeout, answer)
                .await
                .ok()
                .and_then(Result::ok)
                .ok_or_else(|| self.failure())
        }
    }

    /// Waits until everything submitted so far is durable.
    pub(crate) async fn flush(&self) -> Result<(), Error> {
        self.submit(NOTHING, IfLate::Drop).await.map(drop)
    }

    pub(crate) async fn store_outcomes(&self) {
        self.outcomes.close();
        self.outcomes.wait().await;
    }

    /// Flushes, and ends the thread. If the flush fails, the thread goes on trying.
    pub(crate) async fn close(&self) -> Result<(), Error> {
        if !self.jobs.is_closed() {
            self.refutation().map_or(Ok(()), Err)?;
            self.flush().await?;
            self.stop.notify_one();
        }
        timeout(self.options.timeout, self.jobs.closed()).await.map_err(|_| self.failure())
    }

    /// Queues `op` to be tried until it commits.
    pub(crate) fn send(&self, op: Op) {
        let _outcome = Some(self.outcomes.token());
        let _ = self.jobs.send(Job { op, if_late: IfLate::Persist, reply: None, _outcome });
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
}

struct Worker {
    /// It is dropped before the inbox, whose end is what [`Driver::close`] waits for.
    session: Session,
    keeper: Keeper,
    /// Whether the store has satisfied the witnesses.
    is_examined: bool,
    inbox: mpsc::UnboundedReceiver<Job>,
    queue: VecDeque<Job>,
    in_flight: VecDeque<SentBatch>,
    pace: Pace,
    health: Arc<Mutex<Health>>,
    options: Options,
    next_upkeep: Instant,
    /// What to do then, beyond the heartbeat that every batch is.
    upkeep: Option<Op>,
    /// The store may be another since it last took this edge's retention, or a backup from before that.
    owes_retention: bool,
    /// Halved by a failure and doubled by a success, since a slow link may never carry a full batch in time.
    most_jobs: usize,
}

/// A batch that has been sent.
struct SentBatch {
    at: Instant,
    jobs: Vec<Job>,
    /// Whether upkeep was due, and if so the operation that follows the jobs' for it.
    upkeep: Option<Option<Op>>,
    reply: BoxFuture<'static, Reply>,
}

impl Worker {
    async fn run(mut self, opened: oneshot::Sender<Result<(), Error>>, stop: &Notify) {
        tokio::select! {
            biased;
            () = self.serve(opened) => {}
            () = stop.notified() => {
                // A heartbeat that is still on its way must not reach the store after the close has returned.
                join_all(self.in_flight.drain(..).map(|batch| batch.reply)).await;
                self.session.end_use();
            }
        }
    }

    async fn serve(&mut self, opened: oneshot::Sender<Result<(), Error>>) {
        let mut opened = Some(opened);
        let mut retry = FIRST_RETRY;
        while let Some(result) = self.step().await {
            if let Some(opened) = opened.take() {
                let _ = opened.send(result.clone());
            }
            if result.is_ok() {
                retry = FIRST_RETRY;
            } else {
                sleep(retry / 2 + random::part_of(retry / 2)).await;
                retry = (retry * 2).min(LAST_RETRY);
            }
        }
    }

    /// Says how the next exchange with the store ended, or nothing when no work can come any more.
    async fn step(&mut self) -> Option<Result<(), Error>> {
        if !self.is_examined {
            if self.inbox.is_closed() {
                return None;
            }
            self.take_jobs();
            self.health.lock().on_send(Instant::now());
            if let Err(error) = self.keeper.examine(&mut self.session).await {
                self.report(Err(&error));
                return Some(Err(error));
            }
            self.is_examined = true;
            self.send_batch().await;
        }
        let reply = self.send_until_a_reply().await?;
        Some(self.conclude(reply))
    }

    /// Returns the reply to the oldest batch in flight, or nothing when no work can come any more.
    async fn send_until_a_reply(&mut self) -> Option<Reply> {
        loop {
            let departure = self.next_departure();
            let is_idle = self.in_flight.is_empty();
            let oldest = OptionFuture::from(self.in_flight.front_mut().map(|batch| &mut batch.reply));
            tokio::select! {
                biased;
                Some(reply) = oldest => return Some(reply),
                job = self.inbox.recv(), if self.queue.is_empty() => match job {
                    Some(job) => self.queue.push_back(job),
                    None => return Some((&mut self.in_flight.front_mut()?.reply).await),
                },
                Some(()) = OptionFuture::from(departure.map(wait_until)), if !self.queue.is_empty() => self.send_batch().await,
                () = sleep_until(self.next_upkeep), if is_idle => self.send_batch().await,
            }
        }
    }

    /// When another batch may leave, unless it has to wait for a reply.
    fn next_departure(&self) -> Option<Instant> {
        match self.in_flight.back() {
            None => Some(Instant::now()),
            Some(_) if self.session.awaits_a_lull() => None,
            Some(last) => self.pace.next_send(self.in_flight.len(), last.at),
        }
    }

    fn take_jobs(&mut self) {
        while let Ok(job) = self.inbox.try_recv() {
            self.queue.push_back(job);
        }
        self.queue.retain(Job::is_wanted);
    }

    async fn send_batch(&mut self) {
        self.take_jobs();
        let count = batch_len(self.queue.iter().take(self.most_jobs).map(|job| [&job.op]));
        let jobs: Vec<Job> = self.queue.drain(..count).collect();
        let upkeep_is_due =
            Instant::now() >= self.next_upkeep && self.in_flight.iter().all(|batch| batch.upkeep.is_none());
        let upkeep = upkeep_is_due.then(|| self.upkeep.take());
        let ops: Vec<Op> = jobs.iter().map(|job| job.op.clone()).chain(upkeep.clone().flatten()).collect();

        self.health.lock().on_send(Instant::now());
        let reply = self.session.send(ops).await.boxed();
        self.in_flight.push_back(SentBatch { at: Instant::now(), jobs, upkeep, reply });
    }

    /// Ends the oldest batch in flight. If it failed, the work of them all goes back to the head of the queue.
    fn conclude(&mut self, reply: Reply) -> Result<(), Error> {
        let result = self.session.conclude(reply);
        if let (Ok((seen, _)), Some(batch)) = (&result, self.in_flight.front()) {
            self.pace.on_answer(batch.at, seen.view.spent, Instant::now());
            self.keeper.note(seen);
        }
        self.report(result.as_ref().map(|(seen, _)| seen));
        self.owes_retention |= !result.as_ref().is_ok_and(|(seen, _)| seen.run.is_some());
        let (Seen { view, run, .. }, outcomes) = result.inspect_err(|_| {
            if let Some(failed @ 1..) = self.in_flight.front().map(|batch| batch.jobs.len()) {
                self.most_jobs = failed.div_ceil(2);
            }
            let unanswered = self.in_flight.drain(..).flat_map(|batch| batch.jobs);
            self.queue = unanswered.chain(self.queue.drain(..)).collect();
        })?;

        let SentBatch { jobs, upkeep, .. } = self.in_flight.pop_front().expect("the reply is a sent batch's");
        self.most_jobs = self.most_jobs.saturating_mul(2);
        if !self.in_flight.is_empty() {
            self.health.lock().on_send(Instant::now());
        }
        if let Some(op) = upkeep {
            // Until the clock has been moved, the note would show a gap to the next process.
            if view.wall - view.clock.ticked_at < LONGEST_GAP / 2 {
                self.session.note_use();
            }
            self.plan_upkeep(view, op.as_ref().zip(outcomes.get(jobs.len())));
        }
        if run.is_none() {
            // There are no stamps until the next run has reported.
            self.next_upkeep = Instant::now();
        }
        for (job, outcome) in jobs.into_iter().zip(outcomes) {
            if let Some(reply) = job.reply {
                let _ = reply.send((view, outcome));
            }
        }
        Ok(())
    }

    /// A heartbeat may find a tick due. Whoever wins the tick expires keys until none are left to expire.
    fn plan_upkeep(&mut self, view: View, done: Option<(&Op, &Outcome)>) {
        let tick = view.tick().map(|next| Op::Tick { previous: view.clock.ticked_at, next });
        let (op, pause) = match (tick, done) {
            _ if std::mem::take(&mut self.owes_retention)
                && view.retention < clock::millis(self.options.retention) =>
            {
                (Some(keep_for(self.options)), Duration::ZERO)
            }
            (_, Some((Op::BoundRetention { .. }, _))) => (None, random::part_of(HEARTBEAT)),
            // It is no part of a ledger yet, and its clock has yet to be set.
            _ if view.version == 0 => (None, HEARTBEAT),
            (_, Some((Op::Tick { .. }, Outcome::Applied))) => (Some(Op::Expire), EXPIRY_PAUSE),
            (Some(tick), None | Some((Op::Expire, _))) => (Some(tick), Duration::ZERO),
            (None, Some((Op::Expire, Outcome::Applied))) => (Some(Op::Expire), EXPIRY_PAUSE),
            _ => (None, HEARTBEAT),
        };
        self.upkeep = op;
        self.next_upkeep = Instant::now() + pause;
    }

    fn report(&self, result: Result<&Seen, &Error>) {
        let mut health = self.health.lock();
        let previous = health.failure.take();
        match result {
            Ok(seen) => {
                if health.seen.replace(seen.clone()).is_none()
                    && seen.view.retention > clock::millis(self.options.retention)
                {
                    tracing::warn!(
                        "this edge's retention is {} s, but the ledger keeps keys for {} s; to shorten that, run `larkwire ledger retention`",
                        self.options.retention.as_secs(),
                        seen.view.retention / 1000
                    );
                }
                let objection = self.session.objection();
                if objection != health.objection
                    && let Some(objection) = &objection
                {
                    tracing::warn!("{objection}");
                }
                health.objection = objection;
                health.on_answer(Instant::now(), self.session.site(), self.pace.distance());
            }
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

/// A timer would wait for its next tick, even for a time that has passed.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

fn keep_for(options: Options) -> Op {
    Op::BoundRetention { least: clock::millis(options.retention), most: i64::MAX }
}
