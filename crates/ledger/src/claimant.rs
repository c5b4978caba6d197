//! Names the process behind a claim well enough to prove, later, that it is gone.
//!
//! Silence proves nothing: a paused edge can wake and send. Only the kernel that ran it knows.

use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io};

use nix::errno::Errno;
use nix::sys::signal::kill;
use nix::unistd::{Pid, gethostname};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::hash::hash;

/// The process that made a claim.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claimant {
    /// Its machine's host name.
    pub machine: String,
    /// Its process ID there.
    pub pid: u32,
    /// Only Linux gives these.
    incarnation: Option<Incarnation>,
}

/// What this machine's kernel says of a [`Claimant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It exists, though it may be paused.
    Alive,
    /// It has exited and can send nothing more.
    Gone,
    /// It ran on another machine, in another container or before a reboot.
    Unknown,
}

/// Process IDs are reused, and mean something only within one boot and one namespace.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Incarnation {
    boot: String,
    /// The time namespace counts too, since it shifts the start times that a reader sees.
    namespaces: String,
    started: u64,
}

static THIS_PROCESS: LazyLock<Claimant> = LazyLock::new(|| Claimant {
    machine: gethostname().unwrap_or_default().to_string_lossy().into_owned(),
    pid: std::process::id(),
    incarnation: Incarnation::of_this_process(),
});

impl Claimant {
    /// Asks the kernel whether the process still exists.
    pub fn presence(&self) -> Presence {
        self.presence_since(0)
    }

    /// The same for the process that made a claim in that second. If the one here made none so late, it was only that one's twin.
    pub(crate) fn presence_since(&self, claimed_at: u64) -> Presence {
        match self.presence_by_id() {
            Presence::Gone => match Mark::of(self.id()) {
                Mark::Left { last_claim } if claimed_at <= last_claim => Presence::Gone,
                Mark::Left { .. } | Mark::Held | Mark::Missing => Presence::Unknown,
            },
            presence => presence,
        }
    }

    /// What its process ID says. Machines that were started from one snapshot share all that this compares.
    fn presence_by_id(&self) -> Presence {
        let (Some(theirs), Some(ours)) = (&self.incarnation, &THIS_PROCESS.incarnation) else {
            return Presence::Unknown;
        };
        if theirs.boot != ours.boot || theirs.namespaces != ours.namespaces {
            return Presence::Unknown;
        }
        // A missing /proc entry is no proof, since `hidepid` hides other users' processes.
        let is_missing = kill(Pid::from_raw(self.pid.cast_signed()), None) == Err(Errno::ESRCH)
            || Stat::read(self.pid).is_some_and(|stat| stat.started != theirs.started || stat.exited);
        match is_missing {
            false => Presence::Alive,
            true if self.machine == THIS_PROCESS.machine => Presence::Gone,
            true => Presence::Unknown,
        }
    }

    /// Tells this process from others that had its machine's name and its process ID.
    pub fn id(&self) -> u64 {
        let parts = postcard::to_stdvec(self).expect("a claimant holds no list of unknown length");
        u64::from_be_bytes(*hash("claimant", [&parts[..]]).first_chunk().expect("a hash has 32 bytes"))
    }

    /// Given that it ran on this machine, whether it has ended. That needs no mark, which earlier releases do not leave.
    pub(crate) fn has_ended_here(&self) -> bool {
        self.ran_before_reboot()
            || self.presence_by_id() == Presence::Gone && Mark::of(self.id()) != Mark::Held
    }

    /// A container can have a boot ID of its own, so all else has to match.
    fn ran_before_reboot(&self) -> bool {
        self.incarnation.as_ref().zip(THIS_PROCESS.incarnation.as_ref()).is_some_and(|(theirs, ours)| {
            theirs.boot != ours.boot
                && theirs.namespaces == ours.namespaces
                && self.machine == THIS_PROCESS.machine
        })
    }

    /// The process that calls this.
    pub fn this_process() -> Self {
        THIS_PROCESS.clone()
    }

    /// The same, for a claim that is made in that second. It is noted in the process's [`Mark`], which the first call leaves.
    pub(crate) fn for_a_claim(claimed_at: u64) -> Self {
        static MARK: LazyLock<Option<Mutex<OwnMark>>> = LazyLock::new(|| {
            let warn = |error: &_| tracing::warn!(%error, "cannot write to /dev/shm, so nothing will prove that this edge has exited");
            THIS_PROCESS.incarnation.as_ref()?;
            std::thread::spawn(|| Mark::sweep(Path::new(Mark::FOLDER)));
            Mark::leave(THIS_PROCESS.id()).inspect_err(warn).ok().map(Mutex::new)
        });
        if let Some(mark) = &*MARK {
            mark.lock().note(claimed_at);
        }
        Self::this_process()
    }
}

/// A file that an edge makes in its machine's memory, and keeps locked. A clone of the machine from before the
/// edge started lacks it. It holds the second of the edge's latest claim, in which a clone from after that lags.
#[derive(PartialEq, Eq)]
enum Mark {
    Missing,
    Held,
    Left { last_claim: u64 },
}

struct OwnMark {
    file: fs::File,
    last_claim: u64,
}

impl OwnMark {
    /// After a failure, the claim only lacks a proof.
    fn note(&mut self, claimed_at: u64) {
        if claimed_at > self.last_claim && self.file.write_all_at(&claimed_at.to_le_bytes(), 0).is_ok() {
            self.last_claim = claimed_at;
        }
    }
}

impl Mark {
    const FOLDER: &str = "/dev/shm";
    const PREFIX: &str = "larkwire-edge-";
    const LENGTH: u64 = 8;
    /// How long a mark is kept once its edge is seen to have exited. Its doubts then need an operator's word.
    const LIFE: Duration = Duration::from_secs(7 * 86_400);

    fn path(claimant: u64) -> String {
        format!("{}/{}{claimant:016x}", Self::FOLDER, Self::PREFIX)
    }

    /// Removes the marks of edges that exited long ago. The first sweep that finds one unlocked lengthens it, which
    /// also dates it. Another user's are left alone.
    fn sweep(folder: &Path) {
        let sweep = |path: &Path| {
            let file = fs::File::options()
                .write(true)
                .custom_flags(OFlags::NOFOLLOW.union(OFlags::NONBLOCK).bits().cast_signed())
                .open(path)?;
            file.try_lock_shared()?;
            let state = file.metadata()?;
            match state.len() {
                ..=Self::LENGTH => file.set_len(Self::LENGTH + 1),
                _ if state.modified()?.elapsed().is_ok_and(|age| age > Self::LIFE) => fs::remove_file(path),
                _ => Ok(()),
            }
        };
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(Self::PREFIX.as_bytes()) {
                let _ = sweep(&entry.path());
            }
        }
    }

    fn leave(claimant: u64) -> io::Result<OwnMark> {
        let file = fs::File::create_new(Self::path(claimant))?;
        // A sweep may hold it for a moment.
        file.lock()?;
        file.set_len(Self::LENGTH)?;
        // An operator may be another user.
        file.set_permissions(fs::Permissions::from_mode(0o644))?;
        Ok(OwnMark { file, last_claim: 0 })
    }

    fn of(claimant: u64) -> Self {
        let Ok(file) = fs::File::open(Self::path(claimant)) else { return Self::Missing };
        if file.try_lock_shared().is_err() {
            return Self::Held;
        }
        let mut bytes = [0; Self::LENGTH as usize];
        Self::Left { last_claim: file.read_exact_at(&mut bytes, 0).map_or(0, |()| u64::from_le_bytes(bytes)) }
    }
}

impl Incarnation {
    fn of_this_process() -> Option<Self> {
        let pid = std::process::id();
        // A /proc that was mounted for another namespace describes other processes.
        if fs::read_link("/proc/self").ok()?.as_os_str() != pid.to_string().as_str() {
            return None;
        }
        let namespace =
            |kind| Some(fs::read_link(format!("/proc/self/ns/{kind}")).ok()?.display().to_string());
        Some(Self {
            boot: boot_id()?,
            namespaces: namespace("pid")? + &namespace("time").unwrap_or_default(),
            started: Stat::read(pid)?.started,
        })
    }
}

pub(crate) fn boot_id() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

struct Stat {
    started: u64,
    exited: bool,
}

impl Stat {
    fn read(pid: u32) -> Option<Self> {
        let line = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // Field 2 is the program's name, which may hold spaces and brackets. proc(5) numbers the rest.
        let fields: Vec<&str> = line.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3).copied();
        // The first thread shows as a zombie while the others may still run.
        Some(Self { started: field(22)?.parse().ok()?, exited: field(3)? == "Z" && field(20)? == "1" })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn altered(change: impl FnOnce(&mut Incarnation)) -> Claimant {
        let mut claimant = Claimant::this_process();
        change(claimant.incarnation.as_mut().unwrap());
        claimant
    }

    #[test]
    fn a_reused_process_id_is_not_taken_for_the_claimant() {
        assert_eq!(Claimant::this_process().presence(), Presence::Alive);
        let earlier = altered(|incarnation| incarnation.started -= 1);
        // This is what a clone of its machine sees, whatever that is called.
        assert_eq!(earlier.presence(), Presence::Unknown);
        let mark = Mark::leave(earlier.id()).unwrap();
        assert!(earlier.presence() == Presence::Unknown && !earlier.has_ended_here());
        mark.file.unlock().unwrap();
        assert_eq!(earlier.presence(), Presence::Gone);
        fs::remove_file(Mark::path(earlier.id())).unwrap();
        assert!(earlier.has_ended_here());
    }

    #[test]
    fn the_twin_of_an_edge_does_not_answer_for_claims_after_its_own_last() {
        let twin = altered(|incarnation| incarnation.started -= 2);
        let mut mark = Mark::leave(twin.id()).unwrap();
        // The clock may be set back.
        [100, 200, 150].into_iter().for_each(|second| mark.note(second));
        mark.file.unlock().unwrap();
        let presences = [100, 200, 201].map(|second| twin.presence_since(second));
        fs::remove_file(Mark::path(twin.id())).unwrap();
        assert_eq!(presences, [Presence::Gone, Presence::Gone, Presence::Unknown]);
    }

    #[test]
    fn a_mark_is_removed_a_week_after_its_edge_is_seen_to_have_exited() {
        let folder = tempfile::tempdir().unwrap();
        let files = ["larkwire-edge-1", "larkwire-edge-2", "other"]
            .map(|name| fs::File::create(folder.path().join(name)).unwrap());
        files[0].lock().unwrap();
        let left = [true, false, true].map(|week_passes| {
            for file in files.iter().filter(|_| week_passes) {
                file.set_modified(std::time::SystemTime::now() - 2 * Mark::LIFE).unwrap();
            }
            Mark::sweep(folder.path());
            fs::read_dir(&folder).unwrap().count()
        });
        assert_eq!(left, [3, 3, 2]);
        assert!(!folder.path().join("larkwire-edge-2").exists());
    }

    #[test]
    fn a_container_with_its_own_boot_id_is_not_taken_for_a_reboot() {
        assert!(altered(|incarnation| incarnation.boot.push('x')).ran_before_reboot());
        let contained = altered(|incarnation| {
            [&mut incarnation.boot, &mut incarnation.namespaces].into_iter().for_each(|id| id.push('x'))
        });
        assert!(!contained.ran_before_reboot() && !Claimant::this_process().ran_before_reboot());
    }

    #[test]
    fn a_clone_does_not_speak_for_the_machine_that_it_was_made_from() {
        let mut claimant = altered(|incarnation| incarnation.started -= 1);
        claimant.machine.push('x');
        assert_eq!(claimant.presence_by_id(), Presence::Unknown);
    }

    #[test]
    fn nothing_is_known_of_another_machine_or_container() {
        for mut claimant in
            [altered(|incarnation| incarnation.boot.push('x')), altered(|o| o.namespaces.push('x'))]
        {
            claimant.pid = i32::MAX.cast_unsigned();
            assert_eq!(claimant.presence_by_id(), Presence::Unknown);
        }
    }
}
