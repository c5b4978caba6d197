//! Copies the cache to a new edge, and keeps that from serving what the old one has removed or may still write.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use larkwire_runtime::safeguard::Safeguard;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::UnixStream;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, timeout};

use super::Cache;
use super::areas::{Areas, Snapshot};
use super::key::{Key, Name, Scope};
use super::record::{Handover, Preface, Record, ScopeRecord, UnsettledRecord};
use super::store::{Bar, Store};
use crate::config::Config;

/// What has not been copied by then is left behind.
const COPY_LIMIT: Duration = Duration::from_secs(10);
const BUFFER_BYTES: usize = 128 << 10;
/// It travels in one note. A longer one is replaced by the default, which vouches for nothing.
const MOST_HANDOVER_BYTES: usize = 96 << 10;

/// Where a new edge stores nothing, since the old one may still write there.
#[derive(Default)]
pub(crate) struct Bars {
    on_cached_routes: Option<Bar>,
    /// The old edge refuses no write on a route that it did not cache.
    _elsewhere: Option<Bar>,
}

impl Bars {
    pub(crate) fn lift_from_cached_routes(&mut self) {
        self.on_cached_routes = None;
    }
}

impl Cache {
    /// Writes every response to `socket`, but for those of routes that have had a write. This edge goes on as before.
    pub(crate) fn write_snapshot(&self, socket: OwnedFd) -> impl Future<Output = ()> + use<> {
        let store = self.store.clone();
        let snapshot = self.writes.begin_snapshot();
        let preface = Preface { purge_list: self.purge_list.applied().into(), changes: store.changes() };
        async move {
            if let Some(snapshot) = snapshot {
                _ = timeout(COPY_LIMIT, write_all(&store, preface, &snapshot, socket)).await;
            }
        }
    }

    /// Stores a snapshot by this edge's own rules and budget. Returns how many responses it took.
    pub(crate) async fn read_snapshot(&self, socket: OwnedFd, config: &Config, asked_at: Instant) -> usize {
        let mut count = 0;
        let mut preface = Preface::default();
        _ = timeout(COPY_LIMIT, read_all(&self.store, socket, asked_at, &mut preface, &mut count)).await;
        self.store.adopt_changes(preface.changes.as_ref());
        self.purge_list.follow(config, preface.purge_list.into());
        count
    }

    /// From now on it serves nothing that it has stored, and starts no write on a cached route that has had none. Returns a [`Handover`].
    pub(crate) fn freeze(&self) -> Vec<u8> {
        self.store.freeze();
        let unsettled = self.store.unsettled();
        let mut handover = self.writes.freeze();
        if handover.encoded_len() + unsettled.encoded_len() > MOST_HANDOVER_BYTES {
            handover = Handover::default();
        }
        Handover { unsettled, ..handover }.encode_to_vec()
    }

    /// Starts no write on any cached route, and waits for the open ones to end.
    pub(crate) async fn end_cached_writes(&self) {
        self.writes.end_cached().await;
    }

    /// The writes that may yet take effect, for the new edge. It is empty if there are none.
    pub(crate) fn late_writes(&self) -> Vec<u8> {
        self.store.unsettled().encode_to_vec()
    }

    pub(crate) fn adopt_late_writes(&self, record: &[u8]) {
        if !record.is_empty() {
            self.store.adopt_unsettled(&UnsettledRecord::decode(record).unwrap_or_default());
        }
    }

    /// Removes what the old edge has removed since its snapshot began.
    pub(crate) fn drop_outdated(&self, handover: &[u8]) {
        let handover = Handover::decode(handover).unwrap_or_default();
        let outdated = match handover.lists_all_outdated {
            true => handover.outdated.into_iter().map(Scope::from).collect(),
            false => vec![Scope::everything()],
        };
        self.store.purge_and_sweep(outdated, &self.runtime);
        self.store.adopt_unsettled(&handover.unsettled);
        self.store.begin_history();
    }

    pub(crate) fn bar_written_routes(&self, handover: &[u8]) -> Bars {
        let areas = Arc::new(Areas::from_records(Handover::decode(handover).unwrap_or_default().areas));
        let is_written = {
            let areas = areas.clone();
            move |name: &Name| areas.cached(name).is_some_and(|area| area.is_written())
        };
        let hides_changes = !self.writes.are_unchanged_in(&areas);
        Bars {
            on_cached_routes: Safeguard::OldEdgesWrites
                .holds()
                .then(|| self.store.bar(Arc::new(is_written), hides_changes)),
            _elsewhere: Some(
                self.store.bar(Arc::new(move |name| areas.cached(name).is_none()), hides_changes),
            ),
        }
    }
}

impl From<Scope> for ScopeRecord {
    fn from(Scope { host, prefix }: Scope) -> Self {
        Self { host, prefix }
    }
}

impl From<ScopeRecord> for Scope {
    fn from(ScopeRecord { host, prefix }: ScopeRecord) -> Self {
        Self { host, prefix }
    }
}

fn register(socket: OwnedFd) -> io::Result<UnixStream> {
    let socket = std::os::unix::net::UnixStream::from(socket);
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}

async fn write_all(store: &Store, preface: Preface, snapshot: &Snapshot, socket: OwnedFd) -> io::Result<()> {
    let mut socket = BufWriter::with_capacity(BUFFER_BYTES, register(socket)?);
    write_record(&mut socket, Record { preface: Some(preface), ..Record::default() }).await?;
    for (key, entry) in store.responses() {
        consume_budget().await;
        if snapshot.includes(&key.name()) {
            let (resource, choice) = key.parts();
            let record = Record { resource: resource.into(), choice: choice.into(), ..entry.record() };
            write_record(&mut socket, record).await?;
            socket.write_all(entry.body()).await?;
        }
    }
    socket.flush().await
}

async fn write_record(socket: &mut BufWriter<UnixStream>, record: Record) -> io::Result<()> {
    socket.write_u32(record.encoded_len() as u32).await?;
    socket.write_all(&record.encode_to_vec()).await
}

async fn read_all(
    store: &Arc<Store>,
    socket: OwnedFd,
    asked_at: Instant,
    preface: &mut Preface,
    count: &mut usize,
) -> io::Result<()> {
    let mut socket = BufReader::with_capacity(BUFFER_BYTES, register(socket)?);
    let mut bytes = Vec::new();
    loop {
        let length = socket.read_u32().await?;
        read_exactly(&mut socket, length, &mut bytes).await?;
        let mut record = Record::decode(&bytes[..])?;
        read_exactly(&mut socket, record.body_bytes, &mut bytes).await?;
        record.allow_for_delay(asked_at.elapsed().as_micros() as u64);
        if let Some(first) = record.preface {
            *preface = first;
        } else if let Some(entry) = store.entry_of(&record, &bytes) {
            store.adopt(&Key::of_resource(record.resource), &record.choice, Arc::new(entry));
            *count += 1;
        }
    }
}

async fn read_exactly(
    source: &mut BufReader<UnixStream>,
    length: u32,
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    bytes.clear();
    if source.take(length.into()).read_to_end(bytes).await? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(())
}
