//! The locks of an account's folder, among tasks and processes alike.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::errno::Errno;
use nix::fcntl::{Flock, FlockArg};

const POLL: Duration = Duration::from_millis(2);

pub(super) type Lock = Flock<File>;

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
        Ok(lock) => Ok(Some(lock)),
        Err((_, Errno::EWOULDBLOCK | Errno::EINTR)) => Ok(None),
        Err((_, errno)) => Err(errno.into()),
    }
}
