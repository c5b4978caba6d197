//! Many phones in one process, each a task on the real client with an emulated link of its own.
//!
//! The phones are dealt out among threads. A thread has its own runtime, [`Tower`] and tally, so threads share nothing
//! but the history file.

mod phone;
mod shift;
mod tower;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use larkwire::Timeouts;
use larkwire::client::{self, Client};
use larkwire::tls::ClientTls;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

pub use self::phone::{Finished, Handling, Phone};
use self::shift::Tally;
pub use self::tower::{Cuts, Tower};
use crate::history::{self, Role, millis};
use crate::link::LinkSpec;
use crate::report::Report;
use crate::workload::WARM_UP;
use crate::workload::{Request, Workload};

/// How many phones in rush hour one thread carries with time to spare, so that it adds nothing to their waits.
pub const PHONES_PER_THREAD: usize = 150;

/// The servers that phones talk to.
#[derive(Clone)]
pub struct Target {
    /// Each is `HOST:PORT`.
    pub edges: Vec<String>,
    /// The name on their certificate, and the host of every request.
    pub server_name: String,
    /// The roots to trust.
    pub tls: ClientTls,
}

/// What a fleet does.
#[derive(Clone)]
pub struct Options {
    /// Where it sends.
    pub target: Target,
    /// What it sends.
    pub workload: Workload,
    /// The link that each phone gets a copy of. With none, packets go straight out.
    pub link: Option<Arc<LinkSpec>>,
    /// Keep to standard HTTP/3.
    pub standard: bool,
    /// Swap the workload's request and trace IDs for minted ones.
    pub mint_ids: bool,
    /// The time over which phones connect beforehand. With zero, each connects for its first request.
    pub warm_up: Duration,
    /// At the end, send every payment again from its handle.
    pub audit: bool,
    /// The phones that send each POST and PATCH as a payment, under a key that the client draws and can steer.
    pub client_keys: fn(u32) -> bool,
    /// Where to record every call. Start it with [`history_role`].
    pub history: Option<Arc<history::Writer>>,
    /// How many threads run the phones.
    pub threads: usize,
    /// The most real sockets to open.
    pub sockets: usize,
    /// Lets the caller cut phones off from edges while they run.
    pub cuts: Arc<Cuts>,
    /// Told of each of the workload's requests as it ends.
    pub observer: Option<Arc<Observer>>,
}

/// See [`Options::observer`].
pub type Observer = dyn Fn(&Observation<'_>) + Send + Sync;

/// One of the workload's requests, just as it has ended.
#[derive(Clone, Copy, Debug)]
pub struct Observation<'a> {
    /// The request.
    pub request: &'a Request,
    /// When it was due.
    pub due: Instant,
    /// How it ended.
    pub finished: &'a Finished,
    /// The edge that its phone was connected to when it began.
    pub first_edge: Option<SocketAddr>,
    /// The edge that its phone is connected to now.
    pub last_edge: Option<SocketAddr>,
}

/// A running fleet. Dropping it stops new requests.
pub struct Fleet {
    options: Arc<Options>,
    epoch: Instant,
    stop: CancellationToken,
    tallies: Vec<Arc<Mutex<Tally>>>,
    threads: Vec<oneshot::Receiver<anyhow::Result<()>>>,
}

/// Counts of requests so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Those that have started.
    pub sent: u64,
    /// Those that got the right answer.
    pub answered: u64,
    /// Those that failed or got a wrong one.
    pub failed: u64,
}

/// The role, and so the deadlines, to start a fleet's history with.
pub fn history_role() -> Role {
    let Timeouts { head, body_stall } = Timeouts::default();
    Role::Phones { head_limit_ms: millis(head), stall_limit_ms: millis(body_stall) }
}

impl Target {
    /// The settings of one phone's client. It resumes no other phone's TLS sessions.
    pub fn client(&self) -> client::Builder {
        let builder = Client::builder().server_name(&self.server_name).tls(self.tls.clone().fresh_sessions());
        self.edges.iter().fold(builder.timeouts(Timeouts::default()), client::Builder::edge)
    }

    /// A phone on a client built from [`Target::client`].
    pub fn phone(
        &self,
        number: u32,
        client: client::Builder,
        history: Option<Arc<history::Writer>>,
    ) -> anyhow::Result<Phone> {
        let client = client.build()?;
        let authority = self.server_name.parse().context("the server name is not a host name")?;
        Ok(Phone { number, client, authority, history })
    }
}

impl Options {
    /// Runs `workload` on one thread, with no link and no history.
    pub fn new(target: Target, workload: Workload) -> Self {
        Self {
            target,
            workload,
            link: None,
            standard: false,
            mint_ids: false,
            warm_up: WARM_UP,
            audit: false,
            client_keys: |_| false,
            history: None,
            threads: 1,
            sockets: 512,
            cuts: Arc::default(),
            observer: None,
        }
    }
}

impl Fleet {
    /// Starts the phones.
    pub fn start(options: Options) -> anyhow::Result<Self> {
        let phones = options.workload.phones();
        ensure!(!phones.is_empty(), "there is no phone to run");
        options.target.phone(0, options.target.client(), None)?;
        let swapper = options.mint_ids.then(|| options.workload.id_swapper());
        let threads = options.threads.clamp(1, phones.len());
        let options = Arc::new(Options { threads, ..options });

        let epoch = Instant::now() + options.warm_up.max(shift::SET_UP);
        let mut fleet =
            Self { options, epoch, stop: CancellationToken::new(), tallies: vec![], threads: vec![] };
        for thread in 0..threads {
            let shift = shift::Shift {
                options: fleet.options.clone(),
                phones: phones.iter().copied().skip(thread).step_by(threads).collect(),
                swapper: swapper.clone(),
                epoch,
                stop: fleet.stop.child_token(),
                tally: Arc::default(),
            };
            let (done, ended) = oneshot::channel();
            fleet.tallies.push(shift.tally.clone());
            fleet.threads.push(ended);
            std::thread::Builder::new().name(format!("phones-{thread}")).spawn(|| done.send(shift.work()))?;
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
