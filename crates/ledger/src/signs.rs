//! What a store does about the signs that it finds in itself as it is opened: that it is a copy, or may be an old backup.
//!
//! - A **copy** counts as a loss, since its original may go on. It takes a new identity, so no earlier stamp vouches
//!   there, and undated keys wait for an operator.
//! - An **unclean end and a long gap** are what a backup of a live ledger has. A power cut has them too, so only undated
//!   keys wait. A stamp from after the backup shows the loss by itself.

use crate::random;
use crate::safeguard::Safeguard;

/// The longest stop after an unclean end that needs no operator, in milliseconds.
pub(crate) const LONGEST_GAP: i64 = 3_600_000;

/// The lowest bits of a copy's identity. The format has no other room for the cause of a loss.
const OF_A_COPY: i64 = 0xc0_b1ed;
const MARK: i64 = 0xff_ffff;

pub(crate) const IS_A_COPY: &str = "the ledger has been copied or moved, so it refuses earlier handles that it has no record \
    of. Undated keys wait until you have stopped the original for good and run `larkwire ledger identity --accept-loss`. \
    If the original took payments after this copy was made, first give their keys to `larkwire ledger import`, or they can run again";
pub(crate) const MAY_BE_A_BACKUP: &str = "the ledger ended uncleanly over an hour ago, as a restored backup would have, so \
    undated keys wait. If it was restored, run `larkwire ledger identity --change`, and give `larkwire ledger import` the \
    keys that the backends have paid. Then, or if it was only down, run `larkwire ledger identity --accept-loss`";

/// The assignments that declare a copy's loss in the table `ledger`. A loss that was open already may concern other
/// shards, so it does not pass for a copy's.
pub(crate) fn declare_a_copy() -> String {
    if !Safeguard::Copy.holds() {
        return "is_lost = is_lost".into();
    }
    let identity = random::identity();
    let marked = identity & !MARK | OF_A_COPY;
    format!("identity = CASE WHEN is_lost THEN {identity} ELSE {marked} END, is_lost = TRUE, has_gaps = TRUE")
}

/// Such a loss was found before any command could move a slot, so it concerns no other shard.
pub(crate) fn is_of_a_copy(identity: i64) -> bool {
    identity & MARK == OF_A_COPY
}
