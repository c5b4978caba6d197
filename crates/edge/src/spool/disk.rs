//! The spool's files. No call on one runs on a worker, not even its close, which frees all of its pages.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_blocking};

use super::room::{Amount, Room};
use crate::progress::unless_stalled;

/// How many calls may be at the disk at once. One that hangs must leave threads for looking up backends' names.
const CALLS: usize = 32;
/// A file's last block is charged when the file is made.
const BLOCK_BYTES: u64 = 4096;
/// A disk that takes this long over one call has hung.
const LONGEST_CALL: Duration = Duration::from_secs(10);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// One for an edge.
pub(crate) struct Disk {
    folder: PathBuf,
    pub(super) stated_budget: Option<u64>,
    room: Mutex<Room>,
    calls: Arc<Semaphore>,
    calls_begun: AtomicU64,
    complained: Mutex<Option<Instant>>,
}

/// An unlinked file, which the system frees however the edge ends.
pub(super) struct SpoolFile(Option<(File, Claim)>);

/// One file's part of the [`Room`].
struct Claim {
    disk: Arc<Disk>,
    peer: SocketAddr,
    bytes: AtomicU64,
}

/// Fails unless a file can be made in `folder`.
pub(crate) fn check_folder(folder: &Path) -> io::Result<()> {
    tempfile::tempfile_in(folder).map(drop)
}

fn free_space(folder: &Path) -> io::Result<u64> {
    let space = statvfs(folder)?;
    Ok(space.blocks_available().saturating_mul(space.fragment_size()))
}

impl Disk {
    /// Without a `budget` it takes half of what is free, since the ledger and the logs may share the disk.
    pub(crate) fn open(folder: &Path, budget: Option<u64>) -> io::Result<Self> {
        check_folder(folder)?;
        let bytes = budget.unwrap_or(free_space(folder)? / 2);
        let files = getrlimit(Resource::RLIMIT_NOFILE)?.0 / 4;
        Ok(Self {
            folder: folder.into(),
            stated_budget: budget,
            room: Room::new(Amount { bytes, files }).into(),
            calls: Semaphore::new(CALLS).into(),
            calls_begun: 0.into(),
            complained: Mutex::default(),
        })
    }

    pub(crate) fn budget(&self) -> u64 {
        self.room.lock().budget()
    }

    pub(crate) fn used(&self) -> u64 {
        self.room.lock().used()
    }

    /// Only a stated budget rules a length out for good.
    pub(super) fn largest_share(&self) -> u64 {
        self.stated_budget.map_or(u64::MAX, |budget| (budget / 2).saturating_sub(BLOCK_BYTES))
    }

    pub(super) fn would_pass_part(&self, divisor: u64, more: u64) -> bool {
        more.saturating_add(self.used() + BLOCK_BYTES) > self.budget() / divisor
    }

    /// Measures a default budget again if `more` bytes would take a quarter of it, which is where refusals begin.
    pub(super) async fn review_budget(self: &Arc<Self>, more: u64) {
        if self.stated_budget.is_none() && self.would_pass_part(4, more) {
            let this = self.clone();
            // If the disk does not answer, the last figure stands.
            if let Ok(free) = Box::pin(self.call(move || free_space(&this.folder))).await {
                let mut room = self.room.lock();
                let budget = free.saturating_add(room.used()) / 2;
                room.raise_budget(budget);
            }
        }
    }

    pub(super) fn has_room(&self, peer: SocketAddr, bytes: u64) -> bool {
        self.room.lock().fits(peer, Amount { bytes: bytes.saturating_add(BLOCK_BYTES), files: 1 })
    }

    pub(super) fn must_give_way(&self, peer: SocketAddr) -> bool {
        self.room.lock().must_give_way(peer)
    }

    pub(super) async fn create(self: &Arc<Self>, peer: SocketAddr) -> io::Result<Arc<SpoolFile>> {
        self.review_budget(0).await;
        self.take(peer, Amount { bytes: BLOCK_BYTES, files: 1 })?;
        let claim = Claim { disk: self.clone(), peer, bytes: BLOCK_BYTES.into() };
        self.call(move || Ok(Arc::new(SpoolFile(Some((tempfile::tempfile_in(&claim.disk.folder)?, claim))))))
            .await
    }

    fn take(&self, peer: SocketAddr, more: Amount) -> io::Result<()> {
        if self.room.lock().take(peer, more) { Ok(()) } else { Err(io::ErrorKind::QuotaExceeded.into()) }
    }

    /// A slow disk only makes its callers queue. One that has hung fails them.
    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let seen = AtomicU64::new(self.calls_begun.load(Relaxed));
        let has_queue_moved = || {
            let begun = self.calls_begun.load(Relaxed);
            seen.swap(begun, Relaxed) != begun
        };
        let done = async {
            let running = unless_stalled(LONGEST_CALL, has_queue_moved, self.begin(work)).await?;
            unless_stalled(LONGEST_CALL, || false, running).await
        };
        let done = match done.await {
            Some(done) => done?,
            None => Err(io::Error::new(io::ErrorKind::TimedOut, "the disk does not answer")),
        };
        done.inspect_err(|error| self.complain(error))
    }

    /// Waits for a turn, and gives `work` a thread.
    async fn begin<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        let turn = self.calls.clone().acquire_owned().await.expect("it is never closed");
        self.calls_begun.fetch_add(1, Relaxed);
        spawn_blocking(move || {
            let _turn = turn;
            work()
        })
    }

    fn complain(&self, error: &io::Error) {
        let mut last = self.complained.lock();
        if last.is_none_or(|last| last.elapsed() >= COMPLAIN_EVERY) {
            *last = Some(Instant::now());
            let folder = self.folder.display();
            tracing::error!(%folder, %error, "long bodies are refused: free some space, check the disk, or set `spool_dir`");
        }
    }
}

impl SpoolFile {
    /// Writes `parts` one after another, from `offset` on.
    pub(super) async fn write(self: &Arc<Self>, mut offset: u64, parts: [Bytes; 2]) -> io::Result<()> {
        let claim = &self.open().1;
        let end = BLOCK_BYTES + offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        let more = end.saturating_sub(claim.bytes.load(Relaxed));
        claim.disk.review_budget(more).await;
        claim.disk.take(claim.peer, Amount { bytes: more, files: 0 })?;
        claim.bytes.fetch_add(more, Relaxed);
        let this = self.clone();
        let write = move || {
            for part in parts {
                this.open().0.write_all_at(&part, offset)?;
                offset += part.len() as u64;
            }
            Ok(())
        };
        claim.disk.call(write).await
    }

    pub(super) async fn read(self: &Arc<Self>, offset: u64, length: usize) -> io::Result<Bytes> {
        let this = self.clone();
        let mut data = vec![0; length];
        self.open()
            .1
            .disk
            .call(move || this.open().0.read_exact_at(&mut data, offset).map(|()| data.into()))
            .await
    }

    fn open(&self) -> &(File, Claim) {
        self.0.as_ref().expect("it is taken only by the drop")
    }
}

impl Drop for SpoolFile {
    fn drop(&mut self) {
        // With no runtime there is no worker to hold up.
        let (Some(open), Ok(runtime)) = (self.0.take(), Handle::try_current()) else { return };
        let disk = open.1.disk.clone();
        // It waits with no limit, since giving up would close the file here.
        runtime.spawn(async move { drop(disk.begin(move || drop(open)).await) });
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.disk.room.lock().give_back(self.peer, Amount { bytes: *self.bytes.get_mut(), files: 1 });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Barrier;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_budget_from_a_full_disk_is_measured_again_before_it_refuses() {
        let mut disk = Disk::open(&std::env::temp_dir(), None).unwrap();
        disk.room = Room::new(Amount { bytes: 0, files: 100 }).into();
        let file = Arc::new(disk).create(([127, 0, 0, 1], 1).into()).await.unwrap();
        file.write(0, [vec![7; 1 << 20].into(), Bytes::new()]).await.unwrap();
        assert_eq!(file.read((1 << 20) - 1, 1).await.unwrap(), [7][..]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_disk_fails_its_calls_and_their_queue_and_is_used_again_once_it_answers() {
        let disk = Disk::open(&std::env::temp_dir(), None).unwrap();
        let thaw = Arc::new(Barrier::new(CALLS + 1));
        let hung = (0..CALLS).map(|_| Some(thaw.clone()));
        let calls = hung.chain([None]).map(|thaw| disk.call(move || Ok(thaw.map(|thaw| thaw.wait()))));
        let mut calls = pin!(join_all(calls));
        let mut ended = None;
        for _ in 0..30 {
            ended = ended.or_else(|| calls.as_mut().now_or_never());
            tokio::time::advance(LONGEST_CALL / 16).await;
        }
        thaw.wait();
        for call in ended.expect("the calls have no limit") {
            assert_eq!(call.unwrap_err().kind(), io::ErrorKind::TimedOut);
        }
        disk.call(|| Ok(())).await.unwrap();
    }
}
