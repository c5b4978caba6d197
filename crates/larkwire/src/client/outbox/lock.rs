//! The locks of an account's folder, among tasks and processes alike.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::time::Duration;

use nix::errno::Errno;
use nix::fcntl::{Flock, FlockArg};
use nix::libc;

const POLL: Duration = Duration::from_millis(2);

/// The descriptors of this process's locks, and [`FREE`] in every other place.
static HELD: [AtomicI32; 256] = [const { AtomicI32::new(FREE) }; 256];
const FREE: RawFd = -1;

/// It ends with this process, even if a fork of the process lives on.
pub(super) struct Lock {
    // It is dropped first, since a closed descriptor's number may be used again.
    _listing: Listing,
    _lock: Flock<File>,
}

/// A place in [`HELD`]. A lock that finds none still excludes others, but a fork shares it.
struct Listing(Option<&'static AtomicI32>);

impl Listing {
    fn of(file: &File) -> Self {
        disown_after_forks();
        Self(HELD.iter().find(|place| place.compare_exchange(FREE, file.as_raw_fd(), SeqCst, SeqCst).is_ok()))
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        if let Some(place) = self.0 {
            place.store(FREE, SeqCst);
        }
    }
}

/// A lock lasts while any process has its descriptor. So in a child each is turned into one of no importance.
#[expect(unsafe_code, reason = "the standard library has no hook for forks")]
fn disown_after_forks() {
    extern "C" fn disown() {
        for held in HELD.iter().map(|place| place.load(SeqCst)).filter(|held| *held != FREE) {
            if let Ok(nothing) = File::open("/dev/null") {
                // SAFETY: `held` is open for as long as it is listed, and stays open for its owner to close.
                unsafe { libc::dup2(nothing.as_raw_fd(), held) };
            }
        }
    }

    static IS_SET: AtomicBool = AtomicBool::new(false);
    if !IS_SET.swap(true, SeqCst) {
        // SAFETY: the handler allocates nothing and takes no lock.
        unsafe { libc::pthread_atfork(None, None, Some(disown)) };
    }
}

/// Gives `None` if another has held it throughout. Dropping the future leaves nothing waiting for the lock.
pub(super) async fn take(path: PathBuf, patience: Duration) -> io::Result<Option<Lock>> {
    // Tries are counted, so that the time in which this process is suspended is not.
    for _ in 0..patience.as_millis() / POLL.as_millis() {
        let path = path.clone();
        if let Some(lock) = off_thread(move || try_once(&path)).await? {
            return Ok(Some(lock));
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(None)
}

/// The work goes on to its end, even if the future is dropped.
pub(super) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is ending, and this task with it.
        Err(_) => std::future::pending().await,
    }
}

fn try_once(path: &Path) -> io::Result<Option<Lock>> {
    DirBuilder::new().recursive(true).mode(0o700).create(path.parent().expect("it is in a folder"))?;
    let file = File::options().append(true).create(true).mode(0o600).open(path)?;
    match Flock::lock(file, FlockArg::LockExclusiveNonblock) {
        Ok(lock) => Ok(Some(Lock { _listing: Listing::of(&lock), _lock: lock })),
        Err((_, Errno::EWOULDBLOCK | Errno::EINTR)) => Ok(None),
        Err((_, errno)) => Err(errno.into()),
    }
}
