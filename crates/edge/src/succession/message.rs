//! What two edges say to each other, as Protocol Buffers.
//!
//! A later release may add fields and kinds of note, which this one skips. Any other change, also to the server's feeds
//! or the cache's bequest, needs a new version, and the release must go on speaking the old one.

use std::collections::BTreeMap;

use prost::{Message, Oneof};

use crate::failed_probe::FailedProbe;
use crate::listed_name::ListedName;

pub(crate) const VERSION: u32 = 1;

#[derive(Message)]
struct Envelope {
    #[prost(oneof = "Note", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14")]
    note: Option<Note>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(crate) enum Note {
    /// The heir's first.
    #[prost(message, tag = "1")]
    Hello(Hello),
    #[prost(message, tag = "2")]
    Offer(Offer),
    /// The elder goes on, for this reason.
    #[prost(string, tag = "3")]
    Refused(String),
    /// It carries one socket or, on a tie, a handle on an heir that may come to read it.
    #[prost(message, tag = "4")]
    Socket(()),
    /// The heir's workers have started.
    #[prost(message, tag = "5")]
    Ready(()),
    /// The elder has retired.
    #[prost(message, tag = "6")]
    Yielded(()),
    /// The youngest edge is stopping, so no elder is to take its place.
    #[prost(message, tag = "7")]
    Stopping(()),
    /// The sender still runs. An heir sends one, with a handle on its process, when it begins to read the tie. One of
    /// 0.4.0 sends none.
    #[prost(message, tag = "8")]
    Pulse(()),
    /// The heir has given up on a silent elder, and reads the port itself. From then on it is that elder's pulse, and
    /// tells a later heir that the elder reads no ties.
    #[prost(message, tag = "9")]
    Deposed(()),
    /// What one edge's cache has dropped, and the others' must too.
    #[prost(message, tag = "10")]
    Removal(Removal),
    /// Confirms the removal with this ID.
    #[prost(fixed64, tag = "12")]
    Removed(u64),
    /// In place of an offer: whether a reload was enough.
    #[prost(bool, tag = "11")]
    Reloaded(bool),
    /// Replaces what the offer said of the ledger, until the heir is ready. On a tie it is an heir's pulse, with only the
    /// youngest edge's `up`.
    #[prost(message, tag = "13")]
    Shards(Shards),
    /// Comes with an elder's pulse, and as it begins a write.
    #[prost(message, tag = "14")]
    OpenWrites(OpenWrites),
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct OpenWrites {
    /// What the heir removes if the tie ends, in the cache's own form.
    #[prost(bytes, repeated, tag = "1")]
    pub(crate) removals: Vec<Vec<u8>>,
    /// Otherwise they replace those of earlier notes.
    #[prost(bool, tag = "2")]
    pub(crate) are_additions: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Shards {
    #[prost(bool, repeated, tag = "1")]
    pub(crate) up: Vec<bool>,
    #[prost(bool, tag = "2")]
    pub(crate) is_paying: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Hello {
    /// All that the heir speaks.
    #[prost(uint32, repeated, tag = "1")]
    pub(crate) versions: Vec<u32>,
    #[prost(uint32, tag = "2")]
    pub(crate) workers: u32,
    /// Present if the caller wants no offer, but a reload by an edge that has this same launch.
    #[prost(bytes, optional, tag = "3")]
    pub(crate) reload_if: Option<Vec<u8>>,
}

/// Its sockets follow: the door, the tie, the bequest, the admin's, UDP, TCP, this edge's feeds, the feeds of each of its
/// elders, and the ties to those.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Offer {
    #[prost(uint32, tag = "1")]
    pub(crate) version: u32,
    #[prost(uint32, tag = "2")]
    pub(crate) udp: u32,
    #[prost(uint32, tag = "3")]
    pub(crate) tcp: u32,
    #[prost(uint32, repeated, tag = "4")]
    pub(crate) feeds: Vec<u32>,
    #[prost(uint32, tag = "5")]
    pub(crate) elder_ties: u32,
    #[prost(fixed32, repeated, tag = "6")]
    pub(crate) steering_key: Vec<u32>,
    /// The identity of its ledger, if it has learned that.
    #[prost(fixed64, optional, tag = "7")]
    pub(crate) ledger: Option<u64>,
    /// Which of the ledger's shards commit for it.
    #[prost(bool, repeated, tag = "8")]
    pub(crate) shards_up: Vec<bool>,
    /// Whether it refuses no payment for the ledger's sake.
    #[prost(bool, tag = "9")]
    pub(crate) is_paying: bool,
    /// The names of its pools that have backends.
    #[prost(string, repeated, tag = "10")]
    pub(crate) staffed_pools: Vec<String>,
    /// What it has seen committed, in the ledger's own form. An edge of 0.4.0 gives none.
    #[prost(bytes, repeated, tag = "20")]
    pub(crate) testimony: Vec<Vec<u8>>,
    /// Whether it refuses new undated keys, since nobody has named its ledger.
    #[prost(bool, tag = "21")]
    pub(crate) is_unnamed: bool,
    /// What it has found for the names in its directory.
    #[prost(message, repeated, tag = "30")]
    pub(crate) listed_names: Vec<ListedName>,
    /// The backends that fail their probe, by pool and URL.
    #[prost(btree_map = "string, message", tag = "41")]
    pub(crate) failing_backends: BTreeMap<String, FailedProbe>,
    /// For its own tie and then each elder's, whether that edge is known to send its removals even after it has been
    /// left behind. One of 0.4.0 does not.
    #[prost(bool, repeated, tag = "50")]
    pub(crate) always_reports: Vec<bool>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Removal {
    #[prost(fixed64, tag = "1")]
    pub(crate) id: u64,
    /// In the cache's own form.
    #[prost(bytes, tag = "2")]
    pub(crate) what: Vec<u8>,
}

impl Note {
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        Envelope { note: Some(self.clone()) }.encode_to_vec()
    }

    /// `None` for a kind that a later release has added.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Option<Self>, prost::DecodeError> {
        Ok(Envelope::decode(bytes)?.note)
    }
}
