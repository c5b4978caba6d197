//! One account's folder: a file for each entry, whose name gives its place in the order.
//!
//! A file is written whole under another name, and then renamed, so a kill or a full disk leaves the old entry or the
//! new. Every change and listing holds the lock on `change.lock`, and a sender holds that on `send.lock` throughout.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use http::Request;
use nix::errno::Errno;
use nix::fcntl::{Flock, FlockArg};
use nix::unistd::{AccessFlags, access};

use super::format::{Entry, Stage, Unreadable, checksum};
use super::{OutboxError, Pending};

/// The most entries of one account.
pub const MAX_ENTRIES: usize = 10_000;

const ENTRY: &str = ".entry";
const LOCK_POLL: Duration = Duration::from_millis(2);
/// A change takes two syncs. One that takes this long is that of a suspended process.
const CHANGE_PATIENCE: Duration = Duration::from_secs(30);
/// A sender that has just been dropped may still be finishing a write.
const TURN_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Store {
    folder: PathBuf,
    account: Option<String>,
}

/// The right to send. It is `None` once it has been given up.
pub(super) type Turn = Option<Flock<File>>;

impl Store {
    pub(super) fn new(root: PathBuf, account: Option<&str>) -> Self {
        // An account can be any text, and some file systems ignore case.
        let name =
            account.map_or("no-account".into(), |account| checksum(&[account.as_bytes()])[..32].to_owned());
        Self { folder: root.join(name), account: account.map(Into::into) }
    }

    pub(super) fn add(&self, request: Request<Bytes>) -> Result<String, OutboxError> {
        let _change = self.lock_for_change()?;
        let ids = self.ids()?;
        if ids.len() >= MAX_ENTRIES {
            return Err(OutboxError::Full);
        }
        if ids.is_empty() {
            self.sync_parents()?;
        }
        let place = ids.last().and_then(|last| place_of(last)).map_or(1, |last| last + 1);
        // Places are used again once the outbox is empty, and IDs never are.
        let id = format!("{place:012}-{:016x}", rand::random::<u64>());
        let entry = Entry { id: id.clone(), account: self.account.clone(), stage: Stage::Unsent, request };
        // The caller is told that it is not stored, so it must not be sent.
        self.write(&entry).inspect_err(|_| _ = fs::remove_file(self.path(&id)))?;
        Ok(id)
    }

    pub(super) fn take_turn(&self) -> Result<Turn, OutboxError> {
        let lock = self.lock("send.lock", TURN_PATIENCE)?;
        lock.map(Some).ok_or_else(|| OutboxError::Busy(self.folder.clone()))
    }

    pub(super) fn list(&self) -> Result<Vec<String>, OutboxError> {
        let _change = self.lock_for_change()?;
        self.ids()
    }

    /// With none left it ends the turn, so an entry that was added while the sender seemed busy is never left behind.
    pub(super) fn list_to_send(&self, turn: &mut Turn) -> Result<Vec<String>, OutboxError> {
        if turn.is_none() {
            return Ok(Vec::new());
        }
        let _change = self.lock_for_change()?;
        // The last sender may have died between a rename and its sync. A handle must be durable before it is sent.
        sync(&self.folder)?;
        let ids = self.ids()?;
        if ids.is_empty() {
            *turn = None;
        }
        Ok(ids)
    }

    /// Gives `None` if it has been removed.
    pub(super) fn read(&self, id: &str) -> Result<Option<Result<Entry, Unreadable>>, OutboxError> {
        let path = self.path(id);
        let file = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file.map_err(at(&path))?,
        };
        let entry = Entry::decode(file.into()).and_then(|entry| {
            if entry.id != id || entry.account != self.account {
                return Err(Unreadable::Damaged("it is a copy of another entry".into()));
            }
            Ok(entry)
        });
        Ok(Some(entry))
    }

    pub(super) fn look(&self, id: &str) -> Result<Option<Pending>, OutboxError> {
        Ok(self.read(id)?.map(|entry| Pending::of(id, entry.as_ref().ok())))
    }

    /// Returns whether the entry was still there.
    pub(super) fn replace(&self, entry: &Entry) -> Result<bool, OutboxError> {
        let _change = self.lock_for_change()?;
        let path = self.path(&entry.id);
        if !path.try_exists().map_err(at(&path))? {
            return Ok(false);
        }
        self.write(entry).map(|()| true)
    }

    pub(super) fn withdraw(&self, id: &str) -> Result<Option<Pending>, OutboxError> {
        if place_of(id).is_none() {
            return Ok(None);
        }
        let _change = self.lock_for_change()?;
        let entry = self.look(id)?;
        self.unlist(id, |path| fs::remove_file(path))?;
        Ok(entry)
    }

    pub(super) fn delete(&self, id: &str) -> Result<(), OutboxError> {
        let _change = self.lock_for_change()?;
        self.unlist(id, |path| fs::remove_file(path))
    }

    pub(super) fn set_aside(&self, id: &str) -> Result<(), OutboxError> {
        let _change = self.lock_for_change()?;
        self.unlist(id, |path| fs::rename(path, path.with_extension("damaged")))
    }

    pub(super) fn path(&self, id: &str) -> PathBuf {
        self.folder.join(format!("{id}{ENTRY}"))
    }

    fn unlist(&self, id: &str, change: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), OutboxError> {
        let path = self.path(id);
        match change(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(at(&path)(error)),
            _ => sync(&self.folder),
        }
    }

    fn write(&self, entry: &Entry) -> Result<(), OutboxError> {
        let draft = self.folder.join("draft");
        let write = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(entry.encode_head().as_bytes())?;
            file.write_all(entry.request.body())?;
            file.sync_all()?;
            fs::rename(&draft, self.path(&entry.id))
        };
        write().inspect_err(|_| _ = fs::remove_file(&draft)).map_err(at(&self.folder))?;
        sync(&self.folder)
    }

    fn ids(&self) -> Result<Vec<String>, OutboxError> {
        let mut ids = Vec::new();
        for file in fs::read_dir(&self.folder).map_err(at(&self.folder))? {
            let name = file.map_err(at(&self.folder))?.file_name();
            let id = name.to_str().and_then(|name| name.strip_suffix(ENTRY));
            ids.extend(id.filter(|id| place_of(id).is_some()).map(str::to_owned));
        }
        ids.sort_unstable();
        Ok(ids)
    }

    /// A first entry is durable only if the folders that lead to it are. An app may not open those that the system made.
    fn sync_parents(&self) -> Result<(), OutboxError> {
        let folder = fs::canonicalize(&self.folder).map_err(at(&self.folder))?;
        let is_ours = |parent: &&Path| access(*parent, AccessFlags::W_OK | AccessFlags::R_OK).is_ok();
        folder.ancestors().skip(1).take_while(is_ours).try_for_each(sync)
    }

    fn lock_for_change(&self) -> Result<Flock<File>, OutboxError> {
        let held = || {
            io::Error::new(io::ErrorKind::WouldBlock, "another process has stopped in the middle of a change")
        };
        self.lock("change.lock", CHANGE_PATIENCE)?.ok_or_else(|| at(&self.folder)(held()))
    }

    fn lock(&self, name: &str, patience: Duration) -> Result<Option<Flock<File>>, OutboxError> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder).map_err(at(&self.folder))?;
        let path = self.folder.join(name);
        let mut file =
            File::options().append(true).create(true).mode(0o600).open(&path).map_err(at(&path))?;
        for _ in 0..patience.as_millis() / LOCK_POLL.as_millis() {
            file = match Flock::lock(file, FlockArg::LockExclusiveNonblock) {
                Ok(lock) => return Ok(Some(lock)),
                Err((file, Errno::EWOULDBLOCK | Errno::EINTR)) => file,
                Err((_, errno)) => return Err(at(&path)(errno.into())),
            };
            std::thread::sleep(LOCK_POLL);
        }
        Ok(None)
    }
}

/// `None` for what is no ID, such as a path.
fn place_of(id: &str) -> Option<u64> {
    let (place, random) = id.split_once('-')?;
    let is_id =
        place.len() == 12 && random.len() == 16 && random.bytes().all(|byte| byte.is_ascii_hexdigit());
    if is_id { place.parse().ok() } else { None }
}

fn sync(folder: &Path) -> Result<(), OutboxError> {
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        // Some file systems have no such call for a folder.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        synced => synced.map_err(at(folder)),
    }
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> OutboxError {
    move |cause| OutboxError::Storage { path: path.to_owned(), cause }
}
