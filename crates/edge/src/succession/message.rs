//! What two edges say to each other, as Protocol Buffers.
//!
//! A later release may add fields and kinds of note, which this one skips. Any other change, also to the server's feeds
//! or the cache's snapshot, needs a new version. `Hello` and `Refused` never change, so that any two releases can say no.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::{Message, Oneof};

use crate::failed_probe::FailedProbe;
use crate::listed_name::ListedName;

pub(crate) const VERSION: u32 = 2;

#[derive(Message)]
struct Envelope {
    #[prost(oneof = "Note", tags = "1, 2, 3, 4, 5, 6, 11")]
    note: Option<Note>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(crate) enum Note {
    #[prost(message, tag = "1")]
    Hello(Hello),
    #[prost(message, tag = "2")]
    Offer(Box<Offer>),
    /// The old edge goes on, for this reason.
    #[prost(string, tag = "3")]
    Refused(String),
    /// It carries one socket.
    #[prost(message, tag = "4")]
    Socket(()),
    #[prost(message, tag = "5")]
    Step(Step),
    #[prost(message, tag = "6")]
    Pulse(Pulse),
    /// In place of an offer: whether a reload was enough.
    #[prost(bool, tag = "11")]
    Reloaded(bool),
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Hello {
    #[prost(uint32, repeated, tag = "1")]
    pub(crate) versions: Vec<u32>,
    #[prost(uint32, tag = "2")]
    pub(crate) workers: u32,
    /// Present if the caller wants no offer, but a reload by an edge that has this same launch.
    #[prost(bytes, optional, tag = "3")]
    pub(crate) reload_if: Option<Vec<u8>>,
    #[prost(bool, tag = "4")]
    pub(crate) is_take_over: bool,
}

/// Its sockets follow: the door, the snapshot's, UDP, TCP, the feeds, the admin's, and a handle on its process.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Offer {
    #[prost(uint32, tag = "1")]
    pub(crate) udp: u32,
    #[prost(uint32, tag = "2")]
    pub(crate) tcp: u32,
    #[prost(uint32, tag = "3")]
    pub(crate) feeds: u32,
    #[prost(uint32, tag = "4")]
    pub(crate) admins: u32,
    #[prost(uint32, tag = "5")]
    pub(crate) processes: u32,
    #[prost(fixed32, repeated, tag = "6")]
    pub(crate) steering_key: Vec<u32>,
    /// The identity of its ledger, if it has learned that.
    #[prost(fixed64, optional, tag = "7")]
    pub(crate) ledger: Option<u64>,
    /// Absent if it has yielded before. No edge serves then, so the new one has nothing to match.
    #[prost(message, optional, tag = "8")]
    pub(crate) service: Option<Service>,
}

/// What the old edge can do, and what it has learned.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Service {
    #[prost(message, required, tag = "1")]
    pub(crate) pulse: Pulse,
    /// The names of its pools that have backends.
    #[prost(string, repeated, tag = "2")]
    pub(crate) staffed_pools: Vec<String>,
    /// What it has seen committed, in the ledger's own form.
    #[prost(bytes, repeated, tag = "3")]
    pub(crate) testimony: Vec<Vec<u8>>,
    /// Whether it refuses new undated keys, since nobody has named its ledger.
    #[prost(bool, tag = "4")]
    pub(crate) is_unnamed: bool,
    #[prost(message, repeated, tag = "5")]
    pub(crate) listed_names: Vec<ListedName>,
    /// By pool and URL.
    #[prost(btree_map = "string, message", tag = "6")]
    pub(crate) failing_backends: BTreeMap<String, FailedProbe>,
    /// What each `jwks` URL has given, by its ID.
    #[prost(btree_map = "string, bytes", tag = "9")]
    pub(crate) key_sets: BTreeMap<String, Bytes>,
    /// The names of its pools that have a backend in reach.
    #[prost(string, repeated, tag = "20")]
    pub(crate) reached_pools: Vec<String>,
    /// The hashes of its chains of certificates that are out of date.
    #[prost(bytes, repeated, tag = "21")]
    pub(crate) lapsed_chains: Vec<Vec<u8>>,
    /// Without this, an empty `lapsed_chains` says nothing.
    #[prost(bool, tag = "22")]
    pub(crate) names_lapsed_chains: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Step {
    /// One of the machine's signals.
    #[prost(int32, tag = "1")]
    pub(crate) signal: i32,
    /// As the old edge yields, what the new one must know of its cache, in the cache's own form.
    #[prost(bytes, tag = "2")]
    pub(crate) cache: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Pulse {
    /// Which of the ledger's shards commit for the sender.
    #[prost(bool, repeated, tag = "1")]
    pub(crate) shards_up: Vec<bool>,
    /// Whether it refuses no payment for the ledger's sake.
    #[prost(bool, tag = "2")]
    pub(crate) is_paying: bool,
    /// Whether it has a payment whose outcome the ledger lacks.
    #[prost(bool, tag = "3")]
    pub(crate) has_payments: bool,
    /// Once an old edge's writes have ended, those that may yet take effect, in the cache's own form.
    #[prost(bytes, tag = "4")]
    pub(crate) late_writes: Vec<u8>,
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
