//! Connection IDs: those that we issue, and those of the peer (RFC 9000 section 5.1).

use std::ops::Deref;

use subtle::ConstantTimeEq;

use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::path_id::PathId;

/// How many IDs each end keeps in hand: our `active_connection_id_limit`, and the most that we issue.
pub(crate) const ACTIVE_IDS: u64 = 4;
/// How many we issue for each path but the first: one to use and one to move with. No peer's limit is lower.
const FURTHER_PATH_IDS: usize = 2;
/// How many retirements may wait for an acknowledgement (RFC 9000 section 5.1.2).
const MAX_RETIRING: usize = 32;

/// A connection ID that this end issued. All have one length, so a short header needs none.
pub type LocalId = [u8; 8];

/// Makes an endpoint's connection IDs, which a load balancer or the kernel may route by.
pub trait ConnectionIdGenerator: Send + Sync {
    /// A new ID that no observer can link to the others.
    fn generate(&mut self) -> LocalId;

    /// Whether this endpoint, or its predecessor, can have issued `id`. Only such an ID earns a stateless reset.
    fn is_ours(&self, _id: LocalId) -> bool {
        true
    }
}

/// Any end's connection ID.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct ConnectionId {
    len: u8,
    bytes: [u8; 20],
}

impl ConnectionId {
    /// Fails if `id` is longer than version 1 allows (RFC 9000 section 17.2).
    pub(crate) fn new(id: &[u8]) -> Option<Self> {
        let mut bytes = [0; 20];
        bytes.get_mut(..id.len())?.copy_from_slice(id);
        Some(Self { len: id.len() as u8, bytes })
    }
}

impl From<LocalId> for ConnectionId {
    fn from(id: LocalId) -> Self {
        Self::new(&id).expect("eight bytes fit")
    }
}

impl Deref for ConnectionId {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }
}

/// The last 16 bytes of a stateless reset.
#[derive(Debug, Clone, Copy, Eq)]
pub(crate) struct ResetToken(pub(crate) [u8; 16]);

impl PartialEq for ResetToken {
    /// In constant time (RFC 9000 section 10.3.1).
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

/// An ID as NEW_CONNECTION_ID announces it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct IssuedId {
    pub(crate) sequence: u64,
    pub(crate) id: ConnectionId,
    pub(crate) reset_token: ResetToken,
}

/// The IDs that the peer may address us by. Each is for one path, which numbers its own.
#[derive(Debug)]
pub(crate) struct LocalIds {
    active: Vec<(PathId, IssuedId)>,
    /// The paths that get IDs, and how many each has had.
    issued: Vec<(PathId, u64)>,
    wanted: usize,
    /// Retired, and still in the endpoint's table.
    retired: Vec<ConnectionId>,
}

impl Default for LocalIds {
    fn default() -> Self {
        Self { active: Vec::new(), issued: vec![(PathId::FIRST, 0)], wanted: 0, retired: Vec::new() }
    }
}

impl LocalIds {
    /// Starts to keep the peer supplied, within its `active_connection_id_limit`.
    pub(crate) fn supply(&mut self, peer_limit: u64) {
        self.wanted = peer_limit.min(ACTIVE_IDS) as usize;
    }

    /// The same for a further path.
    pub(crate) fn supply_path(&mut self, path: PathId) {
        if !self.issued.iter().any(|(supplied, _)| *supplied == path) {
            self.issued.push((path, 0));
        }
    }

    /// The paths that have too few.
    pub(crate) fn lacking(&self) -> impl Iterator<Item = PathId> {
        self.issued.iter().map(|(path, _)| *path).filter(|path| {
            let wanted = if *path == PathId::FIRST { self.wanted } else { FURTHER_PATH_IDS };
            self.active.iter().filter(|(owner, _)| owner == path).count() < wanted
        })
    }

    /// Returns its sequence number.
    pub(crate) fn issue(&mut self, path: PathId, id: LocalId, reset_token: ResetToken) -> u64 {
        let (_, issued) = self.issued.iter_mut().find(|it| it.0 == path).expect("the path is supplied");
        self.active.push((path, IssuedId { sequence: *issued, id: id.into(), reset_token }));
        *issued += 1;
        *issued - 1
    }

    pub(crate) fn issued(&self, path: PathId) -> u64 {
        self.issued.iter().find(|(supplied, _)| *supplied == path).map_or(0, |(_, issued)| *issued)
    }

    pub(crate) fn get(&self, path: PathId, sequence: u64) -> Option<&IssuedId> {
        self.active.iter().find(|(owner, it)| *owner == path && it.sequence == sequence).map(|(_, it)| it)
    }

    pub(crate) fn path_of(&self, id: &LocalId) -> Option<PathId> {
        self.active.iter().find(|(_, issued)| *issued.id == *id).map(|(path, _)| *path)
    }

    /// RFC 9000 section 19.16.
    pub(crate) fn retire(&mut self, path: PathId, sequence: u64) -> Result<(), TransportError> {
        ensure(
            sequence < self.issued(path),
            Code::PROTOCOL_VIOLATION,
            "an ID that was never issued is retired",
        )?;
        let retired = self.active.extract_if(.., |(owner, it)| *owner == path && it.sequence == sequence);
        self.retired.extend(retired.map(|(_, it)| it.id));
        Ok(())
    }

    pub(crate) fn retire_path(&mut self, path: PathId) {
        self.issued.retain(|(supplied, _)| *supplied != path);
        self.retired.extend(self.active.extract_if(.., |(owner, _)| *owner == path).map(|(_, it)| it.id));
    }

    pub(crate) fn take_retired(&mut self) -> Vec<ConnectionId> {
        std::mem::take(&mut self.retired)
    }
}

/// The IDs that we may address the peer by. They are used in order, so all before the current one are retired.
#[derive(Debug, Default)]
pub(crate) struct PeerIds {
    pub(crate) current: ConnectionId,
    sequence: u64,
    /// Of the current ID alone (RFC 9000 section 10.3.1). A client's first ID has none.
    pub(crate) reset_token: Option<ResetToken>,
    /// The last spare ID that was retired unused. Those before it are retired too, but for the current one.
    discarded: u64,
    /// In order.
    spare: Vec<IssuedId>,
    /// Retirements that are not acknowledged, and how many of the last have yet to be queued.
    retiring: Vec<u64>,
    unqueued: usize,
    /// The path is a further one, and the peer has issued no ID for it yet.
    is_awaited: bool,
}

impl PeerIds {
    pub(crate) fn awaited() -> Self {
        Self { is_awaited: true, ..Self::default() }
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// RFC 9000 section 19.15.
    pub(crate) fn add(&mut self, new: IssuedId, retire_prior_to: u64) -> Result<(), TransportError> {
        if std::mem::take(&mut self.is_awaited) {
            self.adopt(new);
        }
        ensure(!self.current.is_empty(), Code::PROTOCOL_VIOLATION, "a peer with an empty ID issued another")?;
        match self.spare.binary_search_by_key(&new.sequence, |spare| spare.sequence) {
            Ok(at) => ensure(self.spare[at] == new, Code::PROTOCOL_VIOLATION, "two IDs have one number")?,
            Err(_) if new.sequence == self.sequence => {}
            Err(_) if new.sequence <= self.sequence.max(self.discarded) => self.retire(new.sequence),
            Err(at) => self.spare.insert(at, new),
        }
        while self.sequence < retire_prior_to && self.rotate() {}
        let is_within = self.spare.len() < ACTIVE_IDS as usize && self.retiring.len() <= MAX_RETIRING;
        ensure(is_within, Code::CONNECTION_ID_LIMIT_ERROR, "too many connection IDs")
    }

    /// The ID that [`Self::rotate`] would move to.
    pub(crate) fn next(&self) -> Option<ConnectionId> {
        self.spare.first().map(|spare| spare.id)
    }

    /// Whether one spare is left, and the peer may not know that others have been spent.
    pub(crate) fn is_running_out(&self) -> bool {
        self.spare.len() == 1 && !self.retiring.is_empty()
    }

    pub(crate) fn has_had_a_spare(&self) -> bool {
        self.sequence.max(self.discarded) > 0 || !self.spare.is_empty()
    }

    /// Retires the next ID unused.
    pub(crate) fn discard_next(&mut self) {
        if !self.spare.is_empty() {
            self.discarded = self.spare.remove(0).sequence;
            self.retire(self.discarded);
        }
    }

    /// Moves to an ID that has not been used, if there is one.
    pub(crate) fn rotate(&mut self) -> bool {
        if self.spare.is_empty() {
            return false;
        }
        self.retire(self.sequence);
        let next = self.spare.remove(0);
        self.adopt(next);
        true
    }

    /// The sequence numbers that need a RETIRE_CONNECTION_ID frame, each once.
    pub(crate) fn take_retirements(&mut self) -> &[u64] {
        &self.retiring[self.retiring.len() - std::mem::take(&mut self.unqueued)..]
    }

    pub(crate) fn on_retirement_acked(&mut self, sequence: u64) {
        self.retiring.retain(|retiring| *retiring != sequence);
        self.unqueued = self.unqueued.min(self.retiring.len());
    }

    fn adopt(&mut self, issued: IssuedId) {
        self.current = issued.id;
        self.sequence = issued.sequence;
        self.reset_token = Some(issued.reset_token);
    }

    fn retire(&mut self, sequence: u64) {
        if !self.retiring.contains(&sequence) {
            self.retiring.push(sequence);
            self.unqueued += 1;
        }
    }
}
