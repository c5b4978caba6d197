//! Names the process behind a claim, so that an operator can look for it and say that it is dead.

use std::fs;
use std::sync::LazyLock;

use nix::unistd::gethostname;
use serde::{Deserialize, Serialize};

/// The process that made a claim.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claimant {
    /// Its machine's host name.
    pub machine: String,
    /// Its process ID there.
    pub pid: u32,
    #[serde(with = "postcard::fixint::be")]
    pub(crate) id: u64,
}

impl Claimant {
    /// The process that calls this.
    pub fn this_process() -> Self {
        #[cfg(any(test, feature = "simulation"))]
        if let Some(id) = ACTED.get() {
            return Self { machine: "simulated".into(), pid: 0, id };
        }
        static THIS_PROCESS: LazyLock<Claimant> = LazyLock::new(|| Claimant {
            machine: gethostname().unwrap_or_default().to_string_lossy().into_owned(),
            pid: std::process::id(),
            id: rand::random(),
        });
        THIS_PROCESS.clone()
    }

    /// Tells this process from others that had its machine's name and its process ID.
    pub fn id(&self) -> u64 {
        self.id
    }
}

/// Names this process's network namespace among all of Linux's, since containers can share a host name. It is empty on
/// other systems.
pub(crate) fn network() -> &'static str {
    #[cfg(any(test, feature = "simulation"))]
    if ACTED.get().is_some() {
        return "";
    }
    static NETWORK: LazyLock<String> = LazyLock::new(|| {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        boot + &fs::read_link("/proc/self/ns/net").unwrap_or_default().to_string_lossy()
    });
    &NETWORK
}

#[cfg(any(test, feature = "simulation"))]
thread_local! {
    static ACTED: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) };
}

/// Has this thread make its claims as the process with that [ID](Claimant::id), where one thread plays many.
#[cfg(any(test, feature = "simulation"))]
pub fn act_as(id: u64) {
    ACTED.set(Some(id));
}
