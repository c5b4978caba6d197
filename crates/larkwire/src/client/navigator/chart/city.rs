//! A city, and those of its edges that a client knows.

use std::net::SocketAddr;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::directory::{CityId, CitySample, Entry, RegionId, ZoneId};

#[derive(Clone)]
pub(super) struct City {
    pub(super) id: CityId,
    pub(super) region: RegionId,
    /// How many edges it has in all.
    pub(super) size: u16,
    /// How many milliseconds it is farther than the nearest, if it answered when it was last probed.
    pub(super) distance: Option<u16>,
    /// At least one, in random order.
    pub(super) members: Vec<Member>,
}

#[derive(Clone, Copy)]
pub(super) struct Member {
    pub(super) address: SocketAddr,
    pub(super) zone: Option<ZoneId>,
    pub(super) standing: Standing,
    /// This client's liking for it, from 0 to 1.
    pub(super) lot: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// It has answered none of its probes, and may be anybody's host.
    Stranger {
        probes: u32,
    },
    Answering,
    /// It has answered once, but not the last time.
    Missed,
    /// It answers as an edge, with the wrong certificate.
    Impostor,
}

impl City {
    pub(super) fn new(mut sample: CitySample, random: &mut SmallRng) -> Self {
        debug_assert!(!sample.entries.is_empty());
        sample.entries.shuffle(random);
        let member = |Entry { address, zone }| Member {
            address,
            zone,
            standing: Standing::STRANGER,
            lot: random.random(),
        };
        Self {
            id: sample.id,
            region: sample.region,
            size: sample.size,
            distance: None,
            members: sample.entries.into_iter().map(member).collect(),
        }
    }

    pub(super) fn has(&self, address: SocketAddr) -> bool {
        self.members.iter().any(|member| member.address == address)
    }

    pub(super) fn inherit(&mut self, old: &Self, is_same_list: bool) {
        self.distance = old.distance;
        for member in self.members.iter_mut().filter(|member| !member.is_proven()) {
            if let Some(known) = old.members.iter().find(|known| known.address == member.address) {
                member.standing = known.standing;
            }
        }
        if is_same_list {
            self.keep_proven(old);
        }
    }

    /// Puts the edges that answer in the place of strangers. `old` must be a sample of the same list.
    fn keep_proven(&mut self, old: &Self) {
        for known in old.members.iter().filter(|known| known.standing == Standing::Answering) {
            let gives_way = |it: &Member| !it.is_proven() && it.address.is_ipv4() == known.address.is_ipv4();
            if !self.has(known.address)
                && let Some(index) = self.members.iter().position(gives_way)
            {
                self.members[index] = *known;
            }
        }
    }
}

impl Member {
    pub(super) fn is_proven(&self) -> bool {
        matches!(self.standing, Standing::Answering | Standing::Missed)
    }
}

impl Standing {
    pub(super) const STRANGER: Self = Self::Stranger { probes: 0 };

    pub(super) fn misses(self) -> u32 {
        match self {
            Self::Answering => 0,
            Self::Missed => 1,
            Self::Stranger { probes } => probes,
            Self::Impostor => u32::MAX,
        }
    }
}
