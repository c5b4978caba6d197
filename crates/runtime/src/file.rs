//! A body that is read from a file, as often as its request is sent.

use std::fs::{File, Metadata};
use std::hash::Hasher;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHasher};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::{Error, ErrorKind, Outcome};

const PIECE_BYTES: u64 = 256 * 1024;
/// A file that was written this lately can be written again with no change to any of its times.
const COARSEST_TIME: Duration = Duration::from_secs(2);
/// A file that is touched during so many readings in a row counts as changing.
const MOST_CONFIRMATIONS: usize = 4;

/// A file as it was when it was opened. It may be renamed or removed, but each reading fails once it has changed.
#[derive(Clone)]
pub struct Snapshot(Arc<Shared>);

/// The [cause](Error::cause) of a request whose [file](crate::Body::from_file) has changed, or cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("cannot send {}: {cause}", path.display())]
pub struct UnsendableFile {
    path: PathBuf,
    cause: io::Error,
}

struct Shared {
    path: PathBuf,
    file: File,
    length: u64,
    modified: Option<SystemTime>,
    /// The lock also guards the file's position.
    seen: Mutex<Seen>,
}

/// A file's time of modification may be coarse, or be set back.
struct Seen {
    /// Of each piece that has been read, by its offset.
    hashes: FxHashMap<u64, u64>,
    /// Its [`touched`] when all of those were last known to hold, if that shows anything.
    touched: Option<(i64, i64)>,
}

/// One reading of a [`Snapshot`].
pub struct Reader<F> {
    snapshot: Snapshot,
    offset: u64,
    reading: Option<JoinHandle<io::Result<Bytes>>>,
    on_read: F,
}

/// What a file holds.
pub(crate) enum Content {
    /// It is read at once. The files of /proc and /sys, whose lengths are untrue, are all of this kind.
    Short(Bytes),
    Long(Snapshot),
}

pub(crate) fn open(path: &Path) -> io::Result<Content> {
    let irregular = || io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file");
    // Opening a pipe would wait for its writer.
    if !path.metadata()?.is_file() {
        return Err(irregular());
    }
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let is_fresh = metadata.modified().is_ok_and(|time| time.elapsed().unwrap_or_default() < COARSEST_TIME);
    let shared = Shared {
        path: path.to_owned(),
        file,
        length: metadata.len(),
        modified: metadata.modified().ok(),
        seen: Mutex::new(Seen {
            hashes: FxHashMap::default(),
            touched: if is_fresh { None } else { touched(&metadata) },
        }),
    };
    if shared.length > PIECE_BYTES {
        return Ok(Content::Long(Snapshot(Arc::new(shared))));
    }
    let mut bytes = Vec::new();
    if (&shared.file).take(PIECE_BYTES + 1).read_to_end(&mut bytes)? as u64 > PIECE_BYTES {
        return Err(irregular());
    }
    shared.compare(&shared.file.metadata()?)?;
    // A write through a memory mapping may have crossed the first reading.
    if bytes.len() as u64 == shared.length && shared.read_same_piece(0, &mut shared.seen.lock())? != bytes {
        return Err(changed());
    }
    Ok(Content::Short(bytes.into()))
}

impl Snapshot {
    pub fn length(&self) -> u64 {
        self.0.length
    }

    /// Fails if the file is known to have changed.
    pub fn check(&self) -> Result<(), Error> {
        self.0.file.metadata().and_then(|now| self.0.compare(&now)).map_err(|error| self.0.error(error))
    }

    /// The file from its start. `on_read` is told how far it has been read.
    pub fn read<F: Fn(u64)>(&self, on_read: F) -> Reader<F> {
        Reader { snapshot: self.clone(), offset: 0, reading: None, on_read }
    }
}

impl Shared {
    fn compare(&self, now: &Metadata) -> io::Result<()> {
        if now.len() == self.length && now.modified().ok() == self.modified { Ok(()) } else { Err(changed()) }
    }

    /// A write through a memory mapping may change none of a file's times. So each piece is also read beside its twin in
    /// the other half. That reads it once before the middle of the body and once after, so the body is the file as it
    /// was at that moment. A second pass at the end would show the same, but would stall a long upload.
    fn read_piece(&self, offset: u64) -> io::Result<Bytes> {
        let mut seen = self.seen.lock();
        let piece = self.read_same_piece(offset, &mut seen)?;
        let half = self.length.div_ceil(2 * PIECE_BYTES) * PIECE_BYTES;
        let twin = if offset < half { offset + half } else { offset - half };
        if twin < self.length {
            self.read_same_piece(twin, &mut seen)?;
        }
        if offset + piece.len() as u64 == self.length {
            self.confirm(&mut seen)?;
        }
        Ok(piece.into())
    }

    fn read_same_piece(&self, offset: u64, seen: &mut Seen) -> io::Result<Vec<u8>> {
        let mut piece = vec![0; PIECE_BYTES.min(self.length - offset) as usize];
        let mut file = &self.file;
        let read = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(&mut piece));
        // A write sets the time before it changes any byte, so this comes after the read.
        self.compare(&file.metadata()?)?;
        read?;
        let mut hasher = FxHasher::default();
        hasher.write(&piece);
        if *seen.hashes.entry(offset).or_insert(hasher.finish()) != hasher.finish() {
            return Err(changed());
        }
        Ok(piece)
    }

    /// Comes before a body's end. If anything has touched the file, if only to rename it, all of it is read once more.
    fn confirm(&self, seen: &mut Seen) -> io::Result<()> {
        for _ in 0..MOST_CONFIRMATIONS {
            let now = touched(&self.file.metadata()?);
            if now == seen.touched {
                return Ok(());
            }
            for offset in (0..self.length).step_by(PIECE_BYTES as usize) {
                self.read_same_piece(offset, seen)?;
            }
            seen.touched = now;
        }
        Err(changed())
    }

    fn error(&self, cause: io::Error) -> Error {
        Error::new(
            Outcome::OutcomeUnknown,
            ErrorKind::Body,
            UnsendableFile { path: self.path.clone(), cause },
        )
    }
}

/// When the file or its metadata last changed. No program can set that back.
#[cfg(unix)]
fn touched(metadata: &Metadata) -> Option<(i64, i64)> {
    use std::os::unix::fs::MetadataExt;
    Some((metadata.ctime(), metadata.ctime_nsec()))
}

#[cfg(not(unix))]
fn touched(_: &Metadata) -> Option<(i64, i64)> {
    None
}

fn changed() -> io::Error {
    io::Error::other("it has changed since it was opened")
}

impl<F: Fn(u64) + Unpin> http_body::Body for Reader<F> {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { snapshot: Snapshot(shared), offset, reading, on_read } = self.get_mut();
        if *offset == shared.length {
            return Poll::Ready(None);
        }
        let task = reading.get_or_insert_with(|| {
            let shared = shared.clone();
            let offset = *offset;
            spawn_blocking(move || shared.read_piece(offset))
        });
        let read = ready!(Pin::new(task).poll(cx)).unwrap_or_else(|error| Err(error.into()));
        *reading = None;
        let piece = read.map_err(|error| shared.error(error))?;
        *offset += piece.len() as u64;
        on_read(*offset);
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.offset == self.snapshot.length()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.snapshot.length() - self.offset)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// As a write through a memory mapping does, it leaves the times as the snapshot has seen them.
    fn change_unseen(shared: &Shared, byte: u8) {
        let mut file = File::options().write(true).open(&shared.path).unwrap();
        file.write_all(&vec![byte; shared.length as usize]).unwrap();
        file.set_modified(shared.modified.unwrap()).unwrap();
        shared.seen.lock().touched = touched(&file.metadata().unwrap());
    }

    #[test]
    fn a_change_that_moves_no_time_never_gives_a_mix_of_two_versions() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("track.db");
        for pieces in 2..=5 {
            for changed_at in 0..=pieces {
                std::fs::write(&path, vec![b'a'; (pieces * PIECE_BYTES - 7) as usize]).unwrap();
                let Content::Long(Snapshot(shared)) = open(&path).unwrap() else { panic!("it is long") };
                let read = (0..pieces).map(|piece| {
                    if piece == changed_at {
                        change_unseen(&shared, b'b');
                    }
                    shared.read_piece(piece * PIECE_BYTES)
                });
                let is_one_version = changed_at == 0 || changed_at == pieces;
                assert_eq!(
                    read.collect::<io::Result<Vec<_>>>().is_ok(),
                    is_one_version,
                    "{changed_at} of {pieces}"
                );
            }
        }
    }
}
