//! An edge's pools, from one config to the next.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures_util::future::join_all;
use larkwire_server::Ailments;
use parking_lot::Mutex;

use super::closing::Closing;
use super::monitor;
use super::pool::Pool;
use super::roster::Roster;
use crate::config::PoolConfig;
use crate::failed_probe::FailedProbe;
use crate::metrics::BackendMeters;

#[derive(Default)]
pub(crate) struct Backends {
    /// Each lasts while a route or a request uses it.
    rosters: Mutex<Vec<Weak<Roster>>>,
    closing: Closing,
    /// One for each pool that has no backend to answer.
    pub(crate) ailments: Ailments,
}

impl Backends {
    /// Gives each worker's view of the pool of this name, which is started if it is new.
    pub(crate) fn configure(
        &self,
        name: &str,
        config: &PoolConfig,
        meters: &Arc<BackendMeters>,
        workers: usize,
    ) -> Vec<Arc<Pool>> {
        let config = Arc::new(config.clone());
        let rosters = self.rosters();
        let known: Vec<_> = rosters.iter().flat_map(|roster| roster.members()).collect();
        for roster in rosters.iter().filter(|roster| roster.name == name) {
            if let Some(pools) = roster.pools() {
                roster.configure(config, &known);
                return pools;
            }
        }
        let (roster, pools) =
            Roster::new(name, config, workers, self.closing.clone(), meters.clone(), &known);
        self.rosters.lock().push(Arc::downgrade(&roster));
        monitor::start(roster, self.ailments.clone());
        pools
    }

    /// The newest is last.
    pub(crate) fn rosters(&self) -> Vec<Arc<Roster>> {
        let mut rosters = self.rosters.lock();
        rosters.retain(|roster| roster.strong_count() > 0);
        rosters.iter().filter_map(Weak::upgrade).filter(|roster| roster.is_in_use()).collect()
    }

    /// What a new edge's probes could not find out about the backends that are out.
    pub(crate) fn failing(&self) -> BTreeMap<String, FailedProbe> {
        /// They travel in one note, with all else that an edge offers a new edge.
        const MOST_BYTES: usize = 32 << 10;
        let mut failing = Vec::new();
        let mut spared: BTreeMap<String, Vec<String>> = BTreeMap::new();
        for roster in self.rosters() {
            for member in roster.members() {
                match member.backend.failure() {
                    Some(failure) => failing.push((member.backend.name_in(&roster.name), failure)),
                    None => spared.entry(member.backend.service()).or_default().push(roster.name.clone()),
                }
            }
        }
        for (_, failure) in &mut failing {
            failure.spared_pools = spared.get(&failure.service).cloned().unwrap_or_default();
        }
        let mut bytes = 0;
        failing
            .into_iter()
            .take_while(|(name, failure)| {
                bytes += name.len() + prost::Message::encoded_len(failure);
                bytes <= MOST_BYTES
            })
            .collect()
    }

    /// Probes every backend, so that a new edge sends nothing to one that the old one has taken out.
    pub(crate) async fn survey(&self, failing: &BTreeMap<String, FailedProbe>) {
        let rosters = self.rosters();
        join_all(rosters.iter().map(|roster| roster.survey(failing, &rosters))).await;
    }

    /// The names of the pools that have a backend in reach now, among those that are `wanted`.
    pub(crate) async fn reached(&self, wanted: impl Fn(&String) -> bool) -> Vec<String> {
        let mut rosters = self.rosters();
        rosters.retain(|roster| wanted(&roster.name));
        let found = join_all(rosters.iter().map(|roster| roster.is_reached())).await;
        rosters
            .iter()
            .zip(found)
            .filter(|(_, is_reached)| *is_reached)
            .map(|(it, _)| it.name.clone())
            .collect()
    }

    /// Ends a drain. It waits until every backend has read the bodies that it has answered.
    pub(crate) async fn close(&self) {
        for member in self.rosters().iter().flat_map(|roster| [roster.members(), roster.leavers()].concat()) {
            member.upstreams.iter().for_each(|upstream| upstream.retire_all());
        }
        self.closing.tasks.close();
        self.closing.tasks.wait().await;
    }
}
