//! Writes a witness's file on a thread of its own, so that a disk which hangs holds no payment up for long.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// A write goes only to the page cache, so it takes microseconds.
const PATIENCE: Duration = Duration::from_millis(500);

type Write<T> = Box<dyn FnOnce(&mut T) -> io::Result<()> + Send>;

/// Owns the state `T` that the writes share.
pub(super) enum Scribe<T> {
    /// For a simulated store, whose work stays on one thread.
    Inline(T),
    Thread {
        writes: Sender<Write<T>>,
        results: Receiver<io::Result<()>>,
        /// A write has outlasted its caller's patience.
        is_behind: bool,
    },
}

impl<T: Send + 'static> Scribe<T> {
    pub(super) fn on_a_thread(mut state: T) -> io::Result<Self> {
        let (writes, inbox) = mpsc::channel::<Write<T>>();
        let (outbox, results) = mpsc::channel();
        let run = move || inbox.into_iter().try_for_each(|write| outbox.send(write(&mut state)));
        std::thread::Builder::new().name("witness".into()).spawn(run)?;
        Ok(Self::Thread { writes, results, is_behind: false })
    }

    /// While an earlier write hangs, this one is dropped, and fails at once.
    pub(super) fn write(
        &mut self,
        write: impl FnOnce(&mut T) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let hangs = || io::Error::new(io::ErrorKind::TimedOut, "its disk does not answer");
        match self {
            Self::Inline(state) => write(state),
            Self::Thread { writes, results, is_behind } => {
                if *is_behind && results.try_recv().is_err() {
                    return Err(hangs());
                }
                writes.send(Box::new(write)).map_err(|_| hangs())?;
                let result = results.recv_timeout(PATIENCE);
                *is_behind = result.is_err();
                result.unwrap_or_else(|_| Err(hangs()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_hangs_fails_the_later_ones_until_it_ends() {
        let mut scribe = Scribe::on_a_thread(()).unwrap();
        let (wake, disk) = mpsc::channel::<()>();
        assert!(scribe.write(move |()| disk.recv().map_err(io::Error::other)).is_err());
        assert!(scribe.write(|()| panic!("it is queued behind the other")).is_err());
        wake.send(()).unwrap();
        assert!((0..6000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            scribe.write(|()| Ok(())).is_ok()
        }));
    }
}
