//! What a SQLite ledger's file must be like, so that all who open it share one log and one set of locks.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// SQLite names the log and the locks after the file. Under another name, or in another folder, it has others.
pub(super) fn check_has_one_name(path: &Path) -> io::Result<()> {
    let file = fs::metadata(path)?;
    if file.is_file() && file.nlink() > 1 {
        return Err(io::Error::other(
            "it has a hard link, under which it would be another ledger; remove that",
        ));
    }
    if file.is_file() && is_mounted_alone(path) {
        return Err(io::Error::other(
            "it is mounted alone, without the log beside it; mount its folder instead",
        ));
    }
    Ok(())
}

/// Linux tells from 5.8 on.
#[cfg(target_os = "linux")]
fn is_mounted_alone(path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|file| file.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(not(target_os = "linux"))]
fn is_mounted_alone(_: &Path) -> bool {
    false
}

/// Fails if no file could be opened or made at `path`. It opens nothing, as that would drop this process's locks.
pub(super) fn check_is_within_reach(path: &Path) -> io::Result<()> {
    let nearest = path.ancestors().find(|it| it.exists()).unwrap_or(path);
    match (nearest == path, nearest.is_dir()) {
        (true, true) => return Err(io::ErrorKind::IsADirectory.into()),
        (true, false) => check_has_one_name(path)?,
        (false, true) => {}
        (false, false) => return Err(io::ErrorKind::NotADirectory.into()),
    }
    Ok(rustix::fs::access(nearest, rustix::fs::Access::WRITE_OK)?)
}

/// Whether the disk that holds `path` has run out of inodes, or is read-only. SQLite reports those as it does a wrong path.
pub(super) fn takes_no_new_file(path: &Path) -> bool {
    let Ok(disk) = rustix::fs::statvfs(path) else { return false };
    // Some file systems have no fixed number of inodes, and report none.
    let is_out_of_inodes = disk.f_files > 0 && disk.f_favail == 0;
    is_out_of_inodes || disk.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY)
}
