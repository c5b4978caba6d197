//! Many phones in one process, each a task on the real client with an emulated link of its own.
//!
//! The phones are dealt out among threads. A thread has its own runtime, [`Tower`] and tally, so threads share nothing
//! but the history file.

mod backbone;
mod light;
mod options;
mod phone;
mod rider;
mod tower;
mod worker;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use larkwire::Timeouts;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

pub use self::options::{Observation, Observer, Options, Progress, Target};
pub use self::phone::{Finished, Handling, Phone, may_be_cached};
pub use self::tower::{Cuts, Tower};
use self::worker::Tally;
use crate::history::{self, Role, millis};
use crate::report::Report;

/// How many phones in rush hour one thread carries with time to spare, so that it adds nothing to their waits.
pub const PHONES_PER_THREAD: usize = 150;

/// A running fleet. Dropping it stops new requests.
pub struct Fleet {
    options: Arc<Options>,
    epoch: Instant,
    stop: CancellationToken,
    tallies: Vec<Arc<Mutex<Tally>>>,
    threads: Vec<oneshot::Receiver<anyhow::Result<()>>>,
}

/// The role, and so the deadlines, to start a fleet's history with.
pub fn history_role(Timeouts { head, body_stall }: Timeouts) -> Role {
    Role::Phones { head_limit_ms: millis(head), stall_limit_ms: millis(body_stall) }
}

impl Fleet {
    /// Starts the phones.
    pub fn start(options: Options) -> anyhow::Result<Self> {
        let phones = options.workload.phones();
        ensure!(!phones.is_empty(), "there is no phone to run");
        options.target.phone(0, options.client(0), None)?;
        if let (None, Some(history)) = (&options.link, &options.history) {
            history.record(&history::Event::Wired);
        }
        let swapper = options.mint_ids.then(|| options.workload.id_swapper());
        let threads = options.threads.clamp(1, phones.len());
        let warm_up =
            if options.workload.has_stays() || options.light { Duration::ZERO } else { options.warm_up };
        let options = Arc::new(Options { threads, warm_up, ..options });

        let epoch = Instant::now() + warm_up.max(worker::set_up_time(phones.len() / threads));
        let mut fleet =
            Self { options, epoch, stop: CancellationToken::new(), tallies: vec![], threads: vec![] };
        for thread in 0..threads {
            let worker = worker::Worker {
                options: fleet.options.clone(),
                phones: phones.iter().copied().skip(thread).step_by(threads).collect(),
                swapper: swapper.clone(),
                epoch,
                stop: fleet.stop.child_token(),
                tally: Arc::default(),
            };
            let (done, ended) = oneshot::channel();
            fleet.tallies.push(worker.tally.clone());
            fleet.threads.push(ended);
            std::thread::Builder::new().name(format!("phones-{thread}")).spawn(|| {
                done.send(if worker.options.light { light::work(&worker) } else { worker.work() })
            })?;
        }
        Ok(fleet)
    }

    /// When the workload's clock reads zero.
    pub fn epoch(&self) -> Instant {
        self.epoch
    }

    /// The counts at this moment.
    pub fn progress(&self) -> Progress {
        let each = self.tallies.iter().map(|tally| tally.lock().progress);
        each.fold(Progress::default(), |sum, one| Progress {
            sent: sum.sent + one.sent,
            answered: sum.answered + one.answered,
            failed: sum.failed + one.failed,
        })
    }

    /// Starts no more of the workload. Open requests finish, and the audit still runs.
    pub fn stop(&self) {
        self.stop.cancel();
    }

    /// Waits until every request has ended or been given up. The wait may be dropped and begun again.
    pub async fn report(&mut self) -> anyhow::Result<Report> {
        while let Some(thread) = self.threads.last_mut() {
            let result = thread.await;
            self.threads.pop();
            result.context("a thread of phones panicked")??;
        }
        self.options.history.as_deref().map(history::Writer::verify).transpose()?;
        let mut whole = Tally::default();
        self.tallies.iter().for_each(|tally| whole.add(&tally.lock()));
        let mut report = whole.report();
        if let Some(link) = &self.options.link {
            report.mark_link_events(link);
        }
        Ok(report)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop();
    }
}
