//! A phone through its whole trip, in which its app's process can end and start again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use larkwire::client::{DeviceNetwork, SavedState};
use larkwire::net::Network;
use larkwire::payment::Handle;
use larkwire::tls::TicketFolder;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout_at};
use tokio_util::task::TaskTracker;

use super::{Handling, Options, Phone};
use crate::history::Purpose;
use crate::link::SecondLinkUse;
use crate::workload::{Request, Start};

/// How many payments one phone audits at once.
const AUDIT_WIDTH: usize = 2;
/// The same if it has no link to fill.
const WIRED_AUDIT_WIDTH: usize = 16;

pub(super) struct Rider {
    pub(super) number: u32,
    /// Its requests that have not ended.
    pub(super) open: TaskTracker,
    /// The payments that it keeps for the audit.
    pub(super) receipts: Mutex<Vec<(Request, Handle, Purpose)>>,
    options: Arc<Options>,
    network: Arc<dyn Network>,
    /// What the app hands its client.
    networks: Vec<DeviceNetwork>,
    process: Mutex<Process>,
    tickets: Mutex<TicketFolder>,
}

/// A phone that is away holds no client unless it is to return to one, so that 100,000 fit.
enum Process {
    Running(Phone),
    Ended(SavedState),
}

impl Rider {
    pub(super) fn new(
        number: u32,
        options: Arc<Options>,
        network: Arc<dyn Network>,
        networks: Vec<DeviceNetwork>,
    ) -> Self {
        let process = Mutex::new(Process::Ended(SavedState::default()));
        Self {
            number,
            open: TaskTracker::new(),
            receipts: Mutex::default(),
            options,
            network,
            networks,
            process,
            tickets: Mutex::new(TicketFolder::in_memory()),
        }
    }

    /// The app's process, which this starts if need be.
    pub(super) fn phone(&self) -> Phone {
        let mut process = self.process.lock();
        let saved = match &mut *process {
            Process::Running(phone) => return phone.clone(),
            Process::Ended(saved) => std::mem::take(saved),
        };
        let Options { target, standard, history, second_link, .. } = &*self.options;
        let client =
            self.options.client(self.number).standard(*standard).network(self.network.clone()).restore(saved);
        let client = client.tls(target.tls.fresh_sessions().with_tickets_in(self.tickets.lock().clone()));
        let second_path = second_link.and_then(SecondLinkUse::second_path).unwrap_or_default();
        let phone = target.phone(self.number, client.second_path(second_path), history.clone());
        let phone = phone.expect("the fleet has built a client from this target before it started");
        phone.client.set_networks(self.networks.clone());
        phone.client.set_bulk_on_both_networks(self.options.bulk_on_both);
        *process = Process::Running(phone.clone());
        phone
    }

    /// The app's process, if there is one.
    pub(super) fn running(&self) -> Option<Phone> {
        match &*self.process.lock() {
            Process::Running(phone) => Some(phone.clone()),
            Process::Ended(_) => None,
        }
    }

    /// Waits for its open requests, and says whether they had all ended by `limit`.
    pub(super) async fn falls_idle_by(&self, limit: Instant) -> bool {
        self.open.close();
        let is_idle = timeout_at(limit.into(), self.open.wait()).await.is_ok();
        self.open.reopen();
        is_idle
    }

    /// Ends the connection, and keeps what a stay that begins as `next` has. Gives the process, if that ends too.
    pub(super) async fn leave(&self, next: Start, next_due: Instant) -> Option<Phone> {
        let phone = self.running()?;
        // The goodbye leaves at once. The rest of a close is a wait, which must not delay the next stay.
        let _ = timeout_at(next_due.into(), phone.client.close()).await;
        *self.process.lock() = Process::Ended(match next {
            Start::Return => return None,
            Start::Restart => phone.client.save(),
            Start::Launch => {
                *self.tickets.lock() = TicketFolder::in_memory();
                SavedState::default()
            }
        });
        Some(phone)
    }

    /// Sends every payment again. The history's checker judges the answers.
    pub(super) async fn audit(self: Arc<Self>, delay: Duration) {
        sleep(delay).await;
        let phone = &self.phone();
        let receipts = std::mem::take(&mut *self.receipts.lock());
        let again = |(request, handle, purpose)| async move {
            phone.call(&request, Handling::Again(&handle, purpose)).await;
        };
        let width = if self.options.link.is_some() { AUDIT_WIDTH } else { WIRED_AUDIT_WIDTH };
        stream::iter(receipts).for_each_concurrent(width, again).await;
    }
}
