//! One account's folder: a file for each entry, whose name gives its place in the order.
//!
//! A file is written whole under another name, and then renamed, so a kill or a full disk leaves the old entry or the
//! new. Every change and listing is made in [`Store::locked`], and a sender holds the lock on `send.lock` throughout.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http::Request;
use nix::unistd::{AccessFlags, access};
use tokio::sync::Mutex;

use super::format::{Entry, FileId, Stage, Unreadable, checksum};
use super::lock::{self, Lock, off_thread};
use super::{OutboxError, Pending};

/// The most entries of one account.
pub const MAX_ENTRIES: usize = 10_000;

const ENTRY: &str = ".entry";
/// A change takes two syncs. One that takes this long is that of a suspended process.
const CHANGE_PATIENCE: Duration = Duration::from_secs(30);
/// A sender that has just been dropped may still be finishing a write.
const TURN_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Store {
    folder: PathBuf,
    account: Option<String>,
    /// Its calls wait here for the folder's lock, which by itself keeps no order.
    queue: Mutex<()>,
}

/// An entry that has been read.
pub(super) struct Found {
    pub(super) entry: Entry,
    /// This is not the file that it was written to, and that one may have been sent since.
    pub(super) is_copy: bool,
}

/// The right to send. It is `None` once it has been given up.
pub(super) type Turn = Option<Lock>;

impl Store {
    pub(super) fn new(root: PathBuf, account: Option<&str>) -> Self {
        // An account can be any text, and some file systems ignore case.
        let name =
            account.map_or("no-account".into(), |account| checksum(&[account.as_bytes()])[..32].to_owned());
        Self { folder: root.join(name), account: account.map(Into::into), queue: Mutex::default() }
    }

    /// The work is handed to a thread only together with the lock. So if the future is dropped, the work either never
    /// begins, or ends before that of any later call.
    pub(super) async fn locked<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, OutboxError> + Send + 'static,
    ) -> Result<T, OutboxError> {
        let place = self.queue.lock().await;
        let stopped = || {
            io::Error::new(io::ErrorKind::WouldBlock, "another process has stopped in the middle of a change")
        };
        let lock = lock::take(self.lock_path("change"), CHANGE_PATIENCE).await;
        let lock = lock.and_then(|lock| lock.ok_or_else(stopped)).map_err(at(&self.folder))?;
        let store = self.clone();
        let done = off_thread(move || {
            let _lock = lock;
            work(&store)
        })
        .await;
        drop(place);
        done
    }

    pub(super) async fn take_turn(&self) -> Result<Turn, OutboxError> {
        let lock = lock::take(self.lock_path("send"), TURN_PATIENCE).await.map_err(at(&self.folder))?;
        lock.map(Some).ok_or_else(|| OutboxError::Busy(self.folder.clone()))
    }

    pub(super) fn add(&self, request: Request<Bytes>) -> Result<String, OutboxError> {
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
        let entry = Entry {
            id: id.clone(),
            account: self.account.clone(),
            names_account: true,
            file: None,
            stage: Stage::Unsent,
            request,
        };
        // The caller is told that it is not stored, so it must not be sent.
        self.write(entry).inspect_err(|_| _ = fs::remove_file(self.path(&id)))?;
        Ok(id)
    }

    /// With none left it ends the turn, so an entry that was added while the sender seemed busy is never left behind.
    pub(super) fn list_to_send(&self, turn: &mut Turn) -> Result<Vec<String>, OutboxError> {
        if turn.is_none() {
            return Ok(Vec::new());
        }
        // The last sender may have died between a rename and its sync. A handle must be durable before it is sent.
        sync(&self.folder)?;
        let ids = self.ids()?;
        if ids.is_empty() {
            *turn = None;
        }
        Ok(ids)
    }

    /// Gives `None` if it has been removed.
    pub(super) fn read(&self, id: &str) -> Result<Option<Result<Found, Unreadable>>, OutboxError> {
        let path = self.path(id);
        let read = || {
            let mut file = File::open(&path)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            io::Result::Ok((bytes, FileId::of(&file.metadata()?)))
        };
        let (bytes, file) = match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.map_err(at(&path))?,
        };
        Ok(Some(Entry::decode(bytes.into()).and_then(|entry| {
            if entry.id != id || entry.account != self.account {
                return Err(Unreadable::Damaged("it is a copy of another entry".into()));
            }
            Ok(Found { is_copy: entry.file.is_some_and(|own| !own.is_same_file(file)), entry })
        })))
    }

    /// An entry whose file cannot be read is still an entry.
    pub(super) fn look(&self, id: &str) -> Option<Pending> {
        let found = self.read(id).transpose()?;
        Some(Pending::of(id, found.ok().and_then(Result::ok)))
    }

    /// Returns whether the entry was still there.
    pub(super) fn replace(&self, entry: Entry) -> Result<bool, OutboxError> {
        let path = self.path(&entry.id);
        if !path.try_exists().map_err(at(&path))? {
            return Ok(false);
        }
        supersede(&path, || self.write(entry)).map(|()| true)
    }

    pub(super) fn withdraw(&self, id: &str) -> Result<Option<Pending>, OutboxError> {
        if place_of(id).is_none() {
            return Ok(None);
        }
        let entry = self.look(id);
        supersede(&self.path(id), || self.delete(id))?;
        Ok(entry)
    }

    pub(super) fn delete(&self, id: &str) -> Result<(), OutboxError> {
        self.unlist(id, |path| fs::remove_file(path))
    }

    pub(super) fn set_aside(&self, id: &str) -> Result<(), OutboxError> {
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

    fn write(&self, mut entry: Entry) -> Result<(), OutboxError> {
        let draft = self.folder.join("draft");
        let path = self.path(&entry.id);
        let mut write = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            entry.file = Some(FileId::of(&file.metadata()?));
            file.write_all(entry.encode_head().as_bytes())?;
            file.write_all(entry.request.body())?;
            file.sync_all()?;
            fs::rename(&draft, &path)
        };
        write().inspect_err(|_| _ = fs::remove_file(&draft)).map_err(at(&self.folder))?;
        sync(&self.folder)
    }

    pub(super) fn ids(&self) -> Result<Vec<String>, OutboxError> {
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

    fn lock_path(&self, name: &str) -> PathBuf {
        self.folder.join(format!("{name}.lock"))
    }
}

impl FileId {
    fn of(file: &Metadata) -> Self {
        let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        Self { inode: file.ino(), born_ns: born.and_then(|born| born.as_nanos().try_into().ok()) }
    }

    /// An update of the system may begin or cease to tell the time of birth.
    fn is_same_file(self, other: Self) -> bool {
        self.inode == other.inode && self.born_ns.zip(other.born_ns).is_none_or(|(one, other)| one == other)
    }
}

/// Makes a change that takes its name from the file at `path`. A backup of hard links holds that very file, and it would
/// not pass for a copy, so it is emptied.
fn supersede(path: &Path, change: impl FnOnce() -> Result<(), OutboxError>) -> Result<(), OutboxError> {
    let has_links = fs::metadata(path).is_ok_and(|file| file.nlink() > 1);
    let linked = has_links.then(|| open_to_empty(path)).transpose().map_err(at(path))?;
    change()?;
    linked.map_or(Ok(()), |file| file.set_len(0).and_then(|()| file.sync_all()).map_err(at(path)))
}

/// Links share their mode, so a backup that was made read-only has made the entry so too.
fn open_to_empty(path: &Path) -> io::Result<File> {
    let open = || File::options().write(true).open(path);
    match open() {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            let before = fs::metadata(path)?.permissions();
            fs::set_permissions(path, Permissions::from_mode(0o600))?;
            let opened = open();
            fs::set_permissions(path, before).and(opened)
        }
        opened => opened,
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
