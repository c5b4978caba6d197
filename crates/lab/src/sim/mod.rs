//! Phones and an edge in virtual time, on the real protocol code and the real link model.
//!
//! Nothing reads a clock or a socket, so a run repeats exactly from its seed. A [`Pair`] joins any two
//! state machines by a link, a [`Trip`] replays one phone's requests over a pair, and [`Simulation::run`]
//! reports on every phone of a workload.

pub(crate) mod app;
mod edge;
mod pair;
mod site;
mod tls;
mod totals;
mod trip;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use larkwire_h3::Config;

pub use self::app::Ended;
pub use self::pair::{Node, Pair};
pub use self::site::Site;
pub use self::tls::Tls;
pub use self::totals::Totals;
pub use self::trip::Trip;
use crate::link::{LinkSpec, SecondLinkUse};
use crate::report::{Floor, Recorder, Report};
use crate::workload::{IdSwapper, Workload};

/// What to simulate.
#[derive(Debug, Clone)]
pub struct Simulation {
    /// What the phones ask for.
    pub workload: Workload,
    /// Each phone has a link of its own like this one.
    pub link: Arc<LinkSpec>,
    /// The phones' settings.
    pub client: Config,
    /// The edge's settings.
    pub server: Config,
    /// Whether a phone connects only when its first request is due, and not 5 s before the workload starts.
    /// It always does on whole trips.
    pub cold: bool,
    /// What phones do with a second network, if the link has one.
    pub second_link: SecondLinkUse,
    /// Whether they take bulk responses over both networks.
    pub bulk_on_both: bool,
    id_swapper: Option<IdSwapper>,
}

impl Simulation {
    /// A warm start with default settings at both ends.
    pub fn new(workload: Workload, link: LinkSpec) -> Self {
        Self {
            workload,
            link: Arc::new(link),
            client: Config::client(),
            server: Config::server(),
            cold: false,
            second_link: SecondLinkUse::default(),
            bulk_on_both: false,
            id_swapper: None,
        }
    }

    /// Turns compact blocks and repair off at both ends.
    #[must_use]
    pub fn standard(self) -> Self {
        Self { client: self.client.standard(), server: self.server.standard(), ..self }
    }

    /// Swaps the workload's per-request and per-trace IDs for minted ones.
    #[must_use]
    pub fn with_minted_ids(self) -> Self {
        Self { id_swapper: Some(self.workload.id_swapper()), ..self }
    }

    /// Sets the header table's size and the blocked-stream limit, in both directions.
    #[must_use]
    pub fn with_table(self, table_bytes: usize, blocked_streams: usize) -> Self {
        self.with_table_bytes(table_bytes).with_blocked_streams(blocked_streams)
    }

    /// Fixes the header table's size, in both directions.
    #[must_use]
    pub fn with_table_bytes(mut self, table_bytes: usize) -> Self {
        for config in [&mut self.client, &mut self.server] {
            config.encoder_table_bytes = table_bytes;
            config.headers.table_bytes = table_bytes;
        }
        self
    }

    /// Sets the blocked-stream limit, in both directions.
    #[must_use]
    pub fn with_blocked_streams(mut self, blocked_streams: usize) -> Self {
        for config in [&mut self.client, &mut self.server] {
            config.headers.blocked_streams = blocked_streams;
        }
        self
    }

    /// Runs every phone. Phones share no link, so they run in parallel, and the result does not depend on
    /// the number of threads.
    pub fn run(&self) -> Report {
        let (phones, next) = (self.workload.phones(), AtomicUsize::new(0));
        let work = || {
            let (mut recorder, mut totals) = (Recorder::default(), Totals::default());
            while let Some(&phone) = phones.get(next.fetch_add(1, Ordering::Relaxed)) {
                totals.add(&Trip::new(self, phone).record(&mut recorder));
            }
            (recorder, totals)
        };

        let (mut recorder, mut totals) = (Recorder::default(), Totals::default());
        let threads = thread::available_parallelism().map_or(1, NonZeroUsize::get).min(phones.len());
        thread::scope(|scope| {
            for worker in (0..threads).map(|_| scope.spawn(work)).collect::<Vec<_>>() {
                let share = worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                recorder.merge(&share.0);
                totals.add(&share.1);
            }
        });

        let mut report = Report {
            floor: Some(Floor::of(&self.workload, &self.link)),
            link_bytes: totals.link_bytes,
            blocked_streams_peak: totals.blocked_streams_peak,
            decoder_bytes_peak: totals.decoder_bytes_peak,
            counters: totals.counters.into_iter().map(|(name, count)| (name.to_owned(), count)).collect(),
            ..recorder.report()
        };
        report.mark_link_events(&self.link);
        report
    }
}
