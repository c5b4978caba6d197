//! The frames of multipath QUIC (RFC 10069 section 4).

use super::{Ack, read_issued_id};
use crate::cid::IssuedId;
use crate::coding::{Reader, put_varints};
use crate::path_id::PathId;

pub(crate) const PATH_ACK: u64 = 0x3e;
pub(crate) const PATH_ACK_ECN: u64 = 0x3f;
const PATH_ABANDON: u64 = 0x3e75;
const PATH_STATUS_BACKUP: u64 = 0x3e76;
const PATH_STATUS_AVAILABLE: u64 = 0x3e77;
pub(crate) const PATH_NEW_CONNECTION_ID: u64 = 0x3e78;
pub(crate) const PATH_RETIRE_CONNECTION_ID: u64 = 0x3e79;
const MAX_PATH_ID: u64 = 0x3e7a;
const PATHS_BLOCKED: u64 = 0x3e7b;
const PATH_CIDS_BLOCKED: u64 = 0x3e7c;

/// What follows the path ID with which each of these frames begins.
#[derive(Debug, Clone, Copy)]
pub(crate) enum MultipathFrame<'a> {
    Ack(Ack<'a>),
    Abandon,
    Status(PathStatus),
    NewConnectionId { issued: IssuedId, retire_prior_to: u64 },
    RetireConnectionId(u64),
    MaxPathId,
    PathsBlocked,
    IdsBlocked { next_sequence: u64 },
}

/// How one end would like the other to use a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct PathStatus {
    pub(crate) sequence: u64,
    pub(crate) is_backup: bool,
}

/// Whether a client wants bulk data on both paths. It counts the changes of its mind, so the greater is the newer.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StripingWish(pub(crate) u64);

impl StripingWish {
    pub(crate) fn is_wanted(self) -> bool {
        self.0 % 2 == 1
    }
}

/// Why a path is abandoned (RFC 10069 section 4.2.1).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum AbandonReason {
    PeerAsked = 0x00,
    AddressGone = 0x3e,
    Unreachable = 0x3e76,
    NoConnectionId = 0x3e77,
}

/// Those of our frames that say all that there is to write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PathControl {
    Abandon(PathId, AbandonReason),
    Status { path: PathId, sequence: u32, is_backup: bool },
    MaxPathId(PathId),
}

impl<'a> MultipathFrame<'a> {
    pub(super) fn read(kind: u64, rest: &mut Reader<'a>) -> Option<Self> {
        Some(match kind {
            PATH_ACK | PATH_ACK_ECN => Self::Ack(Ack::read(kind == PATH_ACK_ECN, rest)?),
            PATH_ABANDON => {
                let _error_code = rest.varint()?;
                Self::Abandon
            }
            PATH_STATUS_BACKUP | PATH_STATUS_AVAILABLE => {
                Self::Status(PathStatus { sequence: rest.varint()?, is_backup: kind == PATH_STATUS_BACKUP })
            }
            PATH_NEW_CONNECTION_ID => {
                let (issued, retire_prior_to) = read_issued_id(rest)?;
                Self::NewConnectionId { issued, retire_prior_to }
            }
            PATH_RETIRE_CONNECTION_ID => Self::RetireConnectionId(rest.varint()?),
            MAX_PATH_ID => Self::MaxPathId,
            PATHS_BLOCKED => Self::PathsBlocked,
            PATH_CIDS_BLOCKED => Self::IdsBlocked { next_sequence: rest.varint()? },
            _ => return None,
        })
    }
}

impl PathControl {
    pub(crate) const MAX_BYTES: usize = 2 + 8 + 8;

    pub(crate) fn put(self, out: &mut Vec<u8>) {
        match self {
            Self::Abandon(path, reason) => put_varints(&[PATH_ABANDON, path.into(), reason as u64], out),
            Self::Status { path, sequence, is_backup } => {
                let kind = if is_backup { PATH_STATUS_BACKUP } else { PATH_STATUS_AVAILABLE };
                put_varints(&[kind, path.into(), sequence.into()], out);
            }
            Self::MaxPathId(path) => put_varints(&[MAX_PATH_ID, path.into()], out),
        }
    }
}
