//! Where tickets are kept: a file for each, which is written once and removed by whoever uses it.
//!
//! So processes can share a folder with no lock, and one that is killed at any point spoils only the file that it was
//! writing. Files with other names are left alone.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;

use super::Binding;

/// A file has the server's chain twice, and TLS holds a chain to 100 kB.
const MAX_FILE_BYTES: u64 = 512 * 1024;

/// A folder of tickets. Clones share it.
#[derive(Clone)]
#[doc(hidden)]
pub struct TicketFolder(Place);

#[derive(Clone)]
enum Place {
    Disk(Arc<Path>),
    Memory(Arc<Mutex<BTreeMap<FileName, Vec<u8>>>>),
}

/// Written `TIME-BINDING-RANDOM.ticket1`, each in 16 hexadecimal digits. Another format would have another ending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::tls) struct FileName {
    /// Milliseconds since 1970.
    saved_at: u64,
    /// The start of its [`Binding`].
    binding: u64,
    random: u64,
}

impl TicketFolder {
    /// The folder at `path`, which is made when there is first a ticket to keep.
    pub fn on_disk(path: impl Into<PathBuf>) -> Self {
        let path = path.into();
        Self(Place::Disk(std::path::absolute(&path).unwrap_or(path).into()))
    }

    /// The flash of a phone that is simulated.
    pub fn in_memory() -> Self {
        Self(Place::Memory(Arc::default()))
    }

    /// The newest first.
    pub(super) fn list(&self) -> Vec<FileName> {
        let mut files: Vec<_> = match &self.0 {
            Place::Disk(path) => {
                let entries = fs::read_dir(path).into_iter().flatten().map_while(Result::ok);
                entries.filter_map(|entry| FileName::parse(entry.file_name().to_str()?)).collect()
            }
            Place::Memory(files) => files.lock().keys().copied().collect(),
        };
        files.sort_by_key(|file| Reverse(*file));
        files
    }

    pub(super) fn read(&self, file: FileName) -> Option<Vec<u8>> {
        match &self.0 {
            Place::Disk(path) => {
                let path = path.join(file.to_string());
                let about = fs::symlink_metadata(&path).ok()?;
                if !about.is_file() || about.len() > MAX_FILE_BYTES || !is_private(&about) {
                    return None;
                }
                fs::read(path).ok()
            }
            Place::Memory(files) => files.lock().get(&file).cloned(),
        }
    }

    /// It does not wait for the disk, since a file that a crash has cut short costs only a round trip.
    pub(super) fn write(&self, file: FileName, bytes: &[u8]) -> io::Result<()> {
        match &self.0 {
            Place::Disk(path) => {
                let mut folder = DirBuilder::new();
                let mut options = OpenOptions::new();
                #[cfg(unix)]
                {
                    std::os::unix::fs::DirBuilderExt::mode(&mut folder, 0o700);
                    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
                }
                folder.recursive(true).create(path)?;
                let mut made = options.write(true).create_new(true).open(path.join(file.to_string()))?;
                made.write_all(bytes).inspect_err(|_| _ = self.remove(file))
            }
            Place::Memory(files) => {
                files.lock().insert(file, bytes.to_vec());
                Ok(())
            }
        }
    }

    /// Says whether it was this call that removed it.
    pub(super) fn remove(&self, file: FileName) -> bool {
        match &self.0 {
            Place::Disk(path) => fs::remove_file(path.join(file.to_string())).is_ok(),
            Place::Memory(files) => files.lock().remove(&file).is_some(),
        }
    }
}

impl fmt::Debug for TicketFolder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Place::Disk(path) => path.fmt(f),
            Place::Memory(_) => f.write_str("memory"),
        }
    }
}

/// Another user who planted a ticket, or knows its secret, could pose as the server.
#[cfg(unix)]
fn is_private(file: &fs::Metadata) -> bool {
    use std::os::unix::fs::MetadataExt;

    file.uid() == nix::unistd::geteuid().as_raw() && file.mode() & 0o077 == 0
}

#[cfg(not(unix))]
fn is_private(_: &fs::Metadata) -> bool {
    true
}

impl FileName {
    pub(super) fn new(binding: Binding) -> Self {
        Self { saved_at: millis_since_1970(), binding: binding.start(), random: rand::random() }
    }

    pub(super) fn is_for(self, binding: Binding) -> bool {
        self.binding == binding.start()
    }

    /// One from a clock that has since been set back counts as that much older, or it would stay the newest.
    pub(super) fn age(self) -> Duration {
        Duration::from_millis(millis_since_1970().abs_diff(self.saved_at))
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.strip_suffix(".ticket1")?.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let file = Self { saved_at: parts.next()??, binding: parts.next()??, random: parts.next()?? };
        (file.to_string() == text).then_some(file)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}-{:016x}.ticket1", self.saved_at, self.binding, self.random)
    }
}

impl Binding {
    fn start(self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("it has 32 bytes"))
    }
}

fn millis_since_1970() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
