//! A body that is read from a file, as often as its request is sent.

use std::fs::{File, Metadata};
use std::hash::Hasher;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use rustc_hash::FxHasher;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::{Error, ErrorKind, Outcome};

const PIECE_BYTES: u64 = 128 * 1024;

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
    /// A hash of each piece that has been read, since a file's time may be coarse, or be set back. The lock also guards
    /// the file's position.
    hashes: Mutex<Vec<u64>>,
}

/// One reading of a [`Snapshot`].
pub struct Reader<F> {
    snapshot: Snapshot,
    offset: u64,
    reading: Option<JoinHandle<io::Result<Bytes>>>,
    on_read: F,
}

impl Snapshot {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let irregular = || io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file");
        // Opening a pipe would wait for its writer.
        if !path.metadata()?.is_file() {
            return Err(irregular());
        }
        let mut file = File::open(path)?;
        let metadata = file.metadata()?;
        // Those of /proc claim to be empty.
        if metadata.len() == 0 && file.read(&mut [0])? > 0 {
            return Err(irregular());
        }
        Ok(Self(Arc::new(Shared {
            path: path.to_owned(),
            file,
            length: metadata.len(),
            modified: metadata.modified().ok(),
            hashes: Mutex::default(),
        })))
    }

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

    fn read_piece(&self, offset: u64) -> io::Result<Bytes> {
        let mut piece = vec![0; PIECE_BYTES.min(self.length - offset) as usize];
        let mut hashes = self.hashes.lock();
        let mut file = &self.file;
        let read = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(&mut piece));
        // A write sets the time before it changes any byte, so this comes after the read.
        self.compare(&file.metadata()?)?;
        read?;
        let mut hasher = FxHasher::default();
        hasher.write(&piece);
        match hashes.get((offset / PIECE_BYTES) as usize) {
            Some(&first) if first != hasher.finish() => return Err(changed()),
            Some(_) => {}
            None => hashes.push(hasher.finish()),
        }
        Ok(piece.into())
    }

    fn error(&self, cause: io::Error) -> Error {
        Error::new(
            Outcome::OutcomeUnknown,
            ErrorKind::Body,
            UnsendableFile { path: self.path.clone(), cause },
        )
    }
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
