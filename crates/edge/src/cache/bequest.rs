//! Copies the cache to the edge that takes over, and keeps the two from serving what the other has removed.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use prost::Message;
use tokio::task::{JoinHandle, spawn_blocking};

use super::Cache;
use super::entry::Entry;
use super::key::{Key, Scope};
use super::record::{Record, Removal, Removed};
use super::rights::SETTLING;
use super::store::{Effect, Store, Suspension};

/// What has not been copied by then is left behind.
const COPY_LIMIT: Duration = Duration::from_secs(10);
const BUFFER_BYTES: usize = 128 << 10;
const MOST_REMOVAL_BYTES: usize = 128 << 10;
const MOST_OPEN_WRITE_BYTES: usize = 64 << 10;

impl Cache {
    /// Writes every response to `heir` in the background, until that hangs up.
    pub(crate) fn bequeath(&self, heir: UnixStream) {
        let store = self.store.clone();
        _ = std::thread::Builder::new()
            .name("larkwire-bequest".into())
            .spawn(move || write_all(&store, heir));
    }

    /// Stores what an elder [bequeaths](Self::bequeath), by this edge's own rules and budget. Returns how many it took.
    pub(crate) async fn inherit(&self, elder: UnixStream) -> usize {
        let store = self.store.clone();
        let read = move || {
            let mut count = 0;
            _ = read_all(&store, elder, &mut count);
            count
        };
        spawn_blocking(read).await.expect("reading does not panic")
    }

    /// Has `watcher` told of each write's and purge's removal, once it is done. There can be one.
    ///
    /// The write or purge is answered when the task that it returns has ended.
    pub(crate) fn watch_removals(
        &self,
        watcher: impl Fn(Vec<u8>) -> Option<JoinHandle<()>> + Send + Sync + 'static,
    ) {
        self.store.watch(Box::new(move |removal| {
            let removal =
                if removal.encoded_len() <= MOST_REMOVAL_BYTES { removal } else { Removal::default() };
            watcher(removal.encode_to_vec())
        }));
    }

    /// While an heir serves, has `watcher` told of each addition to [`Self::open_writes`], before the write is sent.
    pub(crate) fn watch_openings(&self, watcher: impl Fn(Vec<u8>) + Send + Sync + 'static) {
        self.store.watch_openings(Box::new(move |removal| {
            if removal.encoded_len() <= MOST_OPEN_WRITE_BYTES {
                watcher(removal.encode_to_vec());
            }
        }));
    }

    /// Reports each open write as one whose end this edge will not see.
    pub(crate) fn give_up_writes(&self) {
        for removal in self.store.open_writes() {
            let _spreads_by_itself = self.store.report(removal);
        }
    }

    /// The removals that an heir is to [repeat](Self::repeat_removal) if this edge dies now, as many as a note holds.
    pub(crate) fn open_writes(&self) -> Vec<Vec<u8>> {
        let mut room = MOST_OPEN_WRITE_BYTES;
        let mut removals = Vec::new();
        for removal in self.store.open_writes() {
            if let Some(rest) = room.checked_sub(removal.encoded_len()) {
                room = rest;
                removals.push(removal.encode_to_vec());
            }
        }
        removals
    }

    /// Another edge has gone, or hangs, and any resource may have had a write open there. The other edges are told.
    pub(crate) fn unsettle_all(&self) {
        self.store.unsettle_all(SETTLING);
        let _spreads_by_itself = self.store.report(everything_for(SETTLING));
    }

    /// What is left of [that](Self::unsettle_all), as a removal for an heir.
    pub(crate) fn unsettling_of_all(&self) -> Option<Vec<u8>> {
        self.store.all_unsettled_for().map(|time| everything_for(time).encode_to_vec())
    }

    /// While an heir serves, writes on routes with no cache are reported too, since its routes may differ.
    ///
    /// Nothing is served after `until`, when the heir may have stopped waiting for this edge to repeat its removals.
    pub(crate) fn begin_lease(&self, until: Instant) {
        self.store.lease().begin(until);
    }

    pub(crate) fn renew_lease(&self, until: Instant) {
        self.store.lease().renew(until);
    }

    /// The heir has gone. If the lease had lapsed, the cache starts empty.
    pub(crate) fn end_lease(&self) {
        self.store.forget_heir();
    }

    /// Empties the cache, and stores nothing until the result is dropped.
    pub(crate) async fn suspend(&self) -> Suspension {
        let store = self.store.clone();
        spawn_blocking(move || store.suspend()).await.expect("a purge does not panic")
    }

    /// Removes what another edge has. If it cannot tell what that was, it removes everything.
    pub(crate) async fn repeat_removal(&self, removal: &[u8]) {
        let Removal { removed, host, is_unsettled } = Removal::decode(removal).unwrap_or_default();
        let prefix = match removed {
            Some(Removed::Resource(text)) => {
                let effect = if is_unsettled { Effect::Unsettled } else { Effect::Over };
                self.store.invalidate(&Key::of_resource(text), effect);
                return;
            }
            Some(Removed::EverythingFor(millis)) => {
                let store = self.store.clone();
                let unsettle = move || store.unsettle_all(Duration::from_millis(millis.into()));
                return spawn_blocking(unsettle).await.expect("a purge does not panic");
            }
            Some(Removed::Prefix(prefix)) => prefix,
            None => b"/".into(),
        };
        let store = self.store.clone();
        spawn_blocking(move || store.purge(&Scope { host, prefix })).await.expect("a purge does not panic");
    }
}

fn everything_for(time: Duration) -> Removal {
    Removal { removed: Some(Removed::EverythingFor(time.as_millis() as u32)), ..Removal::default() }
}

fn write_all(store: &Store, heir: UnixStream) -> io::Result<()> {
    heir.set_write_timeout(Some(COPY_LIMIT))?;
    let mut heir = BufWriter::with_capacity(BUFFER_BYTES, heir);
    let mut write = |record: Record, body: &[u8]| {
        heir.write_all(&(record.encoded_len() as u32).to_be_bytes())?;
        heir.write_all(&record.encode_to_vec())?;
        heir.write_all(body)
    };
    for key in store.unsettled() {
        write(Record { resource: key.parts().0.into(), is_unsettled: true, ..Record::default() }, &[])?;
    }
    for (key, entry) in store.responses() {
        let (resource, choice) = key.parts();
        let record = Record { resource: resource.into(), choice: choice.into(), ..entry.record() };
        write(record, entry.body())?;
    }
    heir.flush()
}

fn read_all(store: &Arc<Store>, elder: UnixStream, count: &mut usize) -> io::Result<()> {
    let limit = Instant::now() + COPY_LIMIT;
    elder.set_read_timeout(Some(COPY_LIMIT))?;
    let mut elder = BufReader::with_capacity(BUFFER_BYTES, elder);
    let mut bytes = Vec::new();
    while Instant::now() < limit {
        let mut length = [0; 4];
        elder.read_exact(&mut length)?;
        read_exactly(&mut elder, u32::from_be_bytes(length), &mut bytes)?;
        let record = Record::decode(&bytes[..])?;
        read_exactly(&mut elder, record.body_bytes, &mut bytes)?;
        if record.is_unsettled {
            store.invalidate(&Key::of_resource(record.resource), Effect::Unsettled);
        } else if bytes.len() <= store.most_body_bytes()
            && let Some(entry) = Entry::from_record(&record, &bytes, store.room())
        {
            store.adopt(&Key::of_resource(record.resource), &record.choice, Arc::new(entry));
            *count += 1;
        }
    }
    Ok(())
}

fn read_exactly(source: &mut impl Read, length: u32, bytes: &mut Vec<u8>) -> io::Result<()> {
    bytes.clear();
    if source.take(length.into()).read_to_end(bytes)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(())
}
