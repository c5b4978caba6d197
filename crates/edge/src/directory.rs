//! Keeps the directory that an edge serves in step with the operator's file, and with the names in it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use futures_util::{StreamExt, stream};
use larkwire_runtime::directory::file::{self, Address};
use larkwire_runtime::directory::{CityId, Directory, Question};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::config::{Config, DirectoryFile};
use crate::followed_file;
use crate::listed_name::ListedName;
use crate::metrics::Snapshot;
use crate::refusal::{Answer, Refusal};

const READ_EVERY: Duration = Duration::from_secs(1);
/// How long a name's addresses hold, and how soon a name that failed is tried again.
const NAME_LIFETIME: Duration = Duration::from_secs(300);
const NAME_RETRY: Duration = Duration::from_secs(15);
const LOOKUPS_AT_ONCE: usize = 16;
/// About 2,000 names. They must leave room in the one note that is an offer.
const MOST_OFFERED_BYTES: usize = 96 << 10;

pub(crate) struct Served {
    published: Arc<Published>,
    runtime: Handle,
    follower: Mutex<Option<AbortOnDropHandle<()>>>,
}

/// What the workers read.
#[derive(Default)]
pub(crate) struct Published {
    /// With the edge's own city.
    current: ArcSwapOption<(Directory, Option<CityId>)>,
    is_file_bad: AtomicBool,
    names: Mutex<Names>,
    /// The other edges of its own city.
    neighbours: watch::Sender<Vec<Address>>,
}

/// The addresses of each name in the file, and when to look it up again.
type Names = HashMap<Address, (Vec<SocketAddr>, Instant)>;

impl Served {
    pub(crate) fn new() -> Self {
        Self { published: Arc::default(), runtime: Handle::current(), follower: Mutex::default() }
    }

    pub(crate) fn published(&self) -> Arc<Published> {
        self.published.clone()
    }

    pub(crate) fn neighbours(&self) -> watch::Receiver<Vec<Address>> {
        self.published.neighbours.subscribe()
    }

    /// As many of the names as [`MOST_OFFERED_BYTES`] hold.
    pub(crate) fn found_names(&self) -> Vec<ListedName> {
        let mut offered = Vec::new();
        let mut bytes = 0;
        for (address, (found, _)) in &*self.published.names.lock() {
            let Address::Name(name, _) = address else { continue };
            let listed =
                ListedName { name: name.clone(), addresses: found.iter().map(ToString::to_string).collect() };
            bytes += prost::Message::encoded_len(&listed);
            if bytes > MOST_OFFERED_BYTES {
                break;
            }
            offered.push(listed);
        }
        offered
    }

    pub(crate) fn adopt_names(&self, offered: &[ListedName]) {
        self.published.names.lock().extend(offered.iter().filter_map(|listed| {
            let found: Vec<SocketAddr> = listed.addresses.iter().filter_map(|it| it.parse().ok()).collect();
            Some((Address::Name(listed.name.clone(), found.first()?.port()), (found, Instant::now())))
        }));
    }

    /// Serves the directory of `config` from now on, or none. Its names are looked up anew.
    pub(crate) fn follow(&self, config: &Config) {
        let mut follower = self.follower.lock();
        *follower = None;
        self.published.is_file_bad.store(false, Relaxed);
        let Some(file) = config.directory.clone() else { return self.published.current.store(None) };
        let own = config.listed_as();
        let mut names = self.published.names.lock();
        names.values_mut().for_each(|(_, due)| *due = Instant::now());
        if !file.has_names() || file.lines.iter().any(|line| names.contains_key(&line.address)) {
            self.published.publish(&file, &names, &own);
        }
        *follower = Some(AbortOnDropHandle::new(self.runtime.spawn(self.published().keep_up(file, own))));
    }

    /// A connection that lacks the setting never asks, so it is there even while the names are being looked up.
    pub(crate) fn settings(&self) -> Vec<(u64, u64)> {
        match self.published.current.load().as_deref() {
            Some((directory, _)) => vec![directory.to_setting()],
            None if self.follower.lock().is_some() => vec![Directory::new([]).to_setting()],
            None => Vec::new(),
        }
    }

    pub(crate) fn report(&self, snapshot: &Snapshot) {
        let Some(current) = self.published.current.load_full() else { return };
        let (directory, _) = &*current;
        snapshot.gauge(
            "larkwire_directory_addresses",
            "The addresses in the directory",
            directory.addresses() as f64,
        );
        snapshot.gauge("larkwire_directory_edition", "A hash of the directory", directory.edition().0.into());
        let is_bad = self.published.is_file_bad.load(Relaxed);
        snapshot.gauge("larkwire_directory_refused", "Whether its file cannot be used now", is_bad.into());
    }
}

impl Published {
    pub(crate) fn answer(&self, question: Question) -> Answer {
        match self.current.load().as_deref() {
            Some((directory, own_city)) => Ok(directory.answer(question, *own_city)),
            None => Err(Refusal::BAD_QUERY),
        }
    }

    async fn keep_up(self: Arc<Self>, file: DirectoryFile, own: Address) {
        let path = file.path.clone();
        let (files, mut latest) = watch::channel(file);
        let reading = followed_file::follow(path.clone(), READ_EVERY, file::MOST_BYTES, |content| {
            let lines = content.and_then(|content| file::parse(&content));
            self.is_file_bad.store(lines.is_err(), Relaxed);
            match lines {
                Ok(lines) => files.send_modify(|file| file.lines = lines),
                Err(error) => tracing::error!(file = %path.display(), error, "the directory stays as it was"),
            }
        });
        let publishing = async {
            loop {
                let file = latest.borrow_and_update().clone();
                let known = self.names.lock().clone();
                let names = look_up(&file, known).await;
                self.publish(&file, &names, &own);
                *self.names.lock() = names;
                tokio::select! {
                    _ = latest.changed() => {}
                    () = sleep(NAME_RETRY), if file.has_names() => {}
                }
            }
        };
        tokio::join!(reading, publishing);
    }

    fn publish(&self, file: &DirectoryFile, names: &Names, own: &Address) {
        let directory = Directory::new(file.lines.iter().flat_map(|line| {
            let addresses = match &line.address {
                Address::Literal(address) => std::slice::from_ref(address),
                name => names.get(name).map_or(&[][..], |(addresses, _)| addresses),
            };
            addresses.iter().map(|address| (*address, &line.site))
        }));
        if self.current.load().as_ref().is_none_or(|old| old.0.edition() != directory.edition()) {
            tracing::info!(
                addresses = directory.addresses(),
                edition = directory.edition().0,
                "serving a directory"
            );
        }
        let city = file.site_of(own).map(|site| CityId::of(&site.city));
        let others = file
            .lines
            .iter()
            .filter(|line| line.address != *own && Some(CityId::of(&line.site.city)) == city);
        let others = Vec::from_iter(others.map(|line| line.address.clone()));
        self.neighbours.send_if_modified(|known| std::mem::replace(known, others) != *known);
        self.current.store(Some(Arc::new((directory, city))));
    }
}

/// A name that fails keeps the addresses that it had.
async fn look_up(file: &DirectoryFile, mut known: Names) -> Names {
    let lookups = Vec::from_iter(file.lines.iter().filter_map(|line| {
        let Address::Name(name, port) = line.address.clone() else { return None };
        let old = known.remove(&line.address);
        Some(async move {
            let found = match old {
                Some((_, due)) if Instant::now() < due => old,
                _ => match tokio::net::lookup_host((name.as_str(), port)).await {
                    Ok(addresses) => Some((addresses.collect(), Instant::now() + NAME_LIFETIME)),
                    Err(error) => {
                        tracing::warn!(name, %error, "cannot look up an edge of the directory");
                        old
                    }
                },
            };
            Some((Address::Name(name, port), found?))
        })
    }));
    let found: Vec<_> = stream::iter(lookups).buffer_unordered(LOOKUPS_AT_ONCE).collect().await;
    found.into_iter().flatten().collect()
}
