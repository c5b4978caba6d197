//! Names the checks that the promises rest on. The simulation takes each out in turn, to show that it would notice.
//!
//! In a release build they all hold, at no cost.

use std::fmt::Debug;

#[cfg(debug_assertions)]
static TAKEN_OUT: std::sync::OnceLock<String> = std::sync::OnceLock::new();

/// Whether the safeguard of that name holds. The ledger has its own list of them.
#[inline]
pub fn holds(_safeguard: impl Debug) -> bool {
    #[cfg(debug_assertions)]
    if let Some(name) = TAKEN_OUT.get() {
        return *name != format!("{_safeguard:?}");
    }
    true
}

/// Takes the safeguard of that name out, for the rest of this process. It does nothing in a release build.
pub fn take_out(_name: String) {
    #[cfg(debug_assertions)]
    TAKEN_OUT.set(_name).expect("one safeguard is taken out at most");
}
