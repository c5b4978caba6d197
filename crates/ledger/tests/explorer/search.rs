//! Visits every state that a scenario can reach, breadth first.

use std::collections::HashSet;
use std::fmt::Write;

use crate::hash::QuickHash;
use crate::rules::{Change, Rules};
use crate::shard::Shard;
use crate::steps::{Model, Scenario, Step, loss};

pub(crate) struct Explored {
    pub(crate) states: usize,
    /// Each kind of step that was taken, as a bit.
    steps: u32,
    /// The latest timeline on which a commit was confirmed.
    pub(crate) last_confirming_timeline: u8,
}

impl Explored {
    pub(crate) fn has_taken(&self, step: Step) -> bool {
        self.steps & 1 << step as u32 != 0
    }
}

/// Fails with a shortest series of steps that loses a confirmed commit.
pub(crate) fn explore(scenario: Scenario, change: Option<Change>) -> Result<Explored, String> {
    let mut model = Model::new(scenario, Rules::new(change));
    let start = model.start().canonical();
    let mut seen = HashSet::<Shard, QuickHash>::from_iter([start]);
    // Each state, with the index of the one that it was reached from.
    let mut queue = vec![(start, 0_u32)];
    let mut explored = Explored { states: 0, steps: 0, last_confirming_timeline: 0 };
    let mut successors = Vec::new();
    while let Some(&(shard, _)) = queue.get(explored.states) {
        model.expand(&shard, &mut successors);
        for successor in &successors {
            let next = successor.shard.canonical();
            if let Some(loss) = loss(scenario, &shard, &successor.shard) {
                queue.push((next, explored.states as u32));
                return Err(format!("{}{loss:?}", describe(&mut model, &queue)));
            }
            explored.steps |= 1 << successor.step as u32;
            if seen.insert(next) {
                queue.push((next, explored.states as u32));
            }
        }
        explored.last_confirming_timeline =
            shard.wal.timeline(shard.confirmed).max(explored.last_confirming_timeline);
        explored.states += 1;
    }
    Ok(explored)
}

/// Takes the steps to the last state again, so that each node keeps its name.
fn describe(model: &mut Model, queue: &[(Shard, u32)]) -> String {
    let mut path = Vec::new();
    let mut index = queue.len() - 1;
    while index > 0 {
        path.push(queue[index].0);
        index = queue[index].1 as usize;
    }
    let mut shard = model.start();
    let mut successors = Vec::new();
    let mut text = String::new();
    for goal in path.iter().rev() {
        model.expand(&shard, &mut successors);
        let taken = successors.iter().find(|successor| successor.shard.canonical() == *goal).unwrap();
        shard = taken.shard;
        let disks = shard.nodes.map(|node| shard.wal.ends(node.log).to_string()).join(" ");
        let confirmed = shard.wal.ends(shard.confirmed);
        let step = format!("{:?}", taken.step);
        writeln!(text, "node {} {step:25} disks {disks}, confirmed {confirmed}", taken.name).unwrap();
    }
    text
}
