//! A shard's state, and where the exploration starts.

use crate::rules::{Mark, Name, Standing};
use crate::wal::{Log, Wal};

pub(crate) const NAMES: [Name; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Role {
    Standby,
    /// It has won an election, and Patroni may promote it at any later time.
    Approved {
        timeline: u8,
    },
    ReadOnlyPrimary,
    Primary,
}

/// How far the guard has let a server come since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Gate {
    /// An earlier release has started it.
    Missing,
    Closed,
    Open,
    Trusted,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Node {
    pub(crate) log: Log,
    pub(crate) mark: Mark,
    pub(crate) role: Role,
    pub(crate) gate: Gate,
    /// Whether it has been seen to follow the holder of the key. Any other may stream from anybody.
    pub(crate) is_bound: bool,
    /// Where a proved primary stood when its guard looked.
    pub(crate) goal: Log,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Shard {
    pub(crate) nodes: [Node; 3],
    pub(crate) standing: Standing,
    /// The established and the reserved timeline that the holder has decided on, and has yet to write.
    pub(crate) verdict: Option<[u8; 2]>,
    pub(crate) wal: Wal,
    /// What a primary last told etcd that a standby had replayed.
    pub(crate) watermark: Log,
    /// The latest commit that an edge has been told is safe. No node knows this.
    pub(crate) confirmed: Log,
    /// The node that has got an old or empty disk, and has yet to catch up. No node knows this either.
    pub(crate) spoiled: Option<Name>,
}

impl Node {
    pub(crate) fn is_primary(&self) -> bool {
        matches!(self.role, Role::ReadOnlyPrimary | Role::Primary)
    }
}

impl Shard {
    /// Node 0 leads, and both others have caught up.
    pub(crate) fn healthy() -> Self {
        let mut wal = Wal::default();
        let log = wal.append(Log::EMPTY, 1);
        let standby = Node {
            log,
            mark: Mark::Native,
            role: Role::Standby,
            gate: Gate::Trusted,
            is_bound: false,
            goal: Log::EMPTY,
        };
        let standing = Standing {
            established: 1,
            reserved: 1,
            winner: None,
            winner_has_kept_key: false,
            is_upgrading: false,
            holder: 0,
        };
        let nodes = [Node { role: Role::Primary, ..standby }, standby, standby];
        Self {
            nodes,
            standing,
            verdict: None,
            wal,
            watermark: Log::EMPTY,
            confirmed: Log::EMPTY,
            spoiled: None,
        }
    }

    /// `larkwire-guard upgrade` has just written its record, and the earlier release's servers still run. That
    /// release has abandoned two histories, which an old disk can bring back: a longer one with the number of the
    /// live timeline, and one with the number that comes next.
    pub(crate) fn upgrading() -> Self {
        let mut shard = Self::healthy();
        let first = shard.nodes[0].log;
        let live = shard.wal.append(first, 2);
        let twin = shard.wal.append(first, 2);
        let twin = shard.wal.append(twin, 2);
        let twin = shard.wal.append(twin, 2);
        shard.wal.append(twin, 3);
        for node in &mut shard.nodes {
            *node = Node { log: live, mark: Mark::ReplayedUpgrade, gate: Gate::Missing, ..*node };
        }
        shard.standing = Standing { established: 2, reserved: 2, is_upgrading: true, ..shard.standing };
        shard
    }

    pub(crate) fn node(&self, name: Name) -> Node {
        self.nodes[usize::from(name)]
    }

    pub(crate) fn node_mut(&mut self, name: Name) -> &mut Node {
        &mut self.nodes[usize::from(name)]
    }

    /// The same for all states that differ only in the nodes' names, which no rule depends on.
    pub(crate) fn canonical(&self) -> Self {
        let holder = self.standing.holder;
        let next = (holder + 1) % 3;
        let last = (holder + 2) % 3;
        self.renamed([holder, next, last]).min(self.renamed([holder, last, next]))
    }

    fn renamed(&self, order: [Name; 3]) -> Self {
        let mut names = [0; 3];
        for name in NAMES {
            names[usize::from(order[usize::from(name)])] = name;
        }
        let rename = |name: Name| names[usize::from(name)];
        Self {
            nodes: order.map(|name| self.node(name)),
            standing: Standing {
                winner: self.standing.winner.map(rename),
                holder: rename(self.standing.holder),
                ..self.standing
            },
            spoiled: self.spoiled.map(rename),
            ..*self
        }
    }
}
