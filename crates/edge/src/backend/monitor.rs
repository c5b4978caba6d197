//! Looks at a pool ten times a second, to judge its backends and to close spare connections.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use larkwire::server::Ailments;
use tokio::task::JoinHandle;

use super::descriptors;
use super::health::{Backend, Health, PROBE_TIMEOUT};
use super::outlier::{Cause, Outliers, Sample, Standing};
use super::upstream::Upstream;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Less than [`SLOW_PROBE`], so that a probe always has a whole look in which the edge ran.
const LONGEST_LOOK: Duration = Duration::from_millis(150);
const SWEEP_EVERY_LOOKS: u64 = 10;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A backend that answers nothing for this long while requests wait is probed, if another could take them.
const SILENCE: Duration = Duration::from_millis(90);
/// If it then keeps the probe waiting this long, requests go elsewhere until it answers.
const SLOW_PROBE: Duration = Duration::from_millis(190);
/// A trial is offered to requests that can be sent again for this long, and then to any.
const TRIAL_OFFER: Duration = Duration::from_millis(300);
/// How long a trial's result is waited for. Its client may have cancelled it.
const TRIAL_LIMIT: Duration = Duration::from_secs(2);
/// A mute backend at which no request has waited for so long is tried again. It may ignore only probes.
const MUTE_MEMORY: Duration = Duration::from_secs(30);

struct Monitored {
    backend: Arc<Backend>,
    upstreams: Vec<Weak<Upstream>>,
    /// Since when it has owed an answer and given none.
    silent_since: Option<Instant>,
    /// When a request first waited that it has not been heard since, and when one last did.
    unheard: Option<(Instant, Instant)>,
    /// The latest, and when it began.
    probe: Option<(JoinHandle<()>, Instant)>,
    trial_since: Option<Instant>,
}

/// Watches a pool's members, each an upstream for each worker, while one is in use.
pub(super) fn start(members: &[Vec<Arc<Upstream>>], ailments: Ailments) {
    let monitored = |upstreams: &Vec<Arc<Upstream>>| Monitored {
        backend: upstreams[0].backend.clone(),
        upstreams: upstreams.iter().map(Arc::downgrade).collect(),
        silent_since: None,
        unheard: None,
        probe: None,
        trial_since: None,
    };
    tokio::spawn(watch(members.iter().map(monitored).collect(), ailments));
}

async fn watch(mut pool: Vec<Monitored>, ailments: Ailments) {
    let mut ailment = None;
    let mut outliers = Outliers::new(pool.len());
    let (mut now, mut looked) = (Instant::now(), Instant::now());
    for look in 0.. {
        if pool.iter().flat_map(|it| &it.upstreams).all(|upstream| upstream.strong_count() == 0) {
            return;
        }
        if descriptors::are_scarce() {
            descriptors::close_idle();
        }
        // Its clock stands still while the edge does not run, which is no silence of a backend.
        now += std::mem::replace(&mut looked, Instant::now()).elapsed().min(LONGEST_LOOK);
        let has_peer = |pool: &[Monitored], index| {
            pool.iter().enumerate().any(|(at, it)| at != index && it.backend.health() == Health::Up)
        };
        let mut looks = Vec::with_capacity(pool.len());
        for index in 0..pool.len() {
            let has_peer = has_peer(&pool, index);
            let sample = pool[index].look(now, has_peer, look % SWEEP_EVERY_LOOKS == 0);
            looks.push((sample, pool[index].backend.health() <= Health::Ejected));
        }
        for (index, standing) in outliers.judge(now, &looks).into_iter().enumerate() {
            let has_peer = has_peer(&pool, index);
            pool[index].apply(now, standing, has_peer, &looks[index].0);
        }
        let is_sick = pool.iter().all(|it| it.backend.is_gone());
        if is_sick != ailment.is_some() {
            ailment = is_sick.then(|| ailments.report());
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

impl Monitored {
    /// Gathers what the workers have seen, and starts a probe if one is due.
    fn look(&mut self, now: Instant, has_peer: bool, sweep: bool) -> Sample {
        let (mut sample, mut heard, mut waiting) = (Sample::default(), false, false);
        for upstream in self.upstreams.iter().filter_map(Weak::upgrade) {
            // An outage may have ended them with no word, and the probe that ends it passes on a new one.
            if self.backend.health() > Health::Ejected {
                upstream.retire_all();
            }
            if sweep {
                upstream.sweep();
            }
            let record = upstream.take_record();
            sample += record.sample;
            heard |= record.heard;
            waiting |= upstream.waiting() > 0;
        }
        let owes = waiting || !sample.is_empty() || self.is_probing() && self.silent_since.is_some();
        self.silent_since = (owes && !heard).then(|| self.silent_since.unwrap_or(now));
        if heard {
            self.backend.on_heard();
        }
        self.judge_muteness(now, heard, waiting);
        let limit = if has_peer { SILENCE } else { PROBE_EVERY };
        let is_silent = self.silent_since.is_some_and(|since| now - since >= limit);
        let may_probe = !self.is_probing() && self.probe.as_ref().is_none_or(|it| now - it.1 >= PROBE_EVERY);
        if may_probe && self.backend.wants_probe(heard, is_silent) {
            self.probe = Some((tokio::spawn(self.backend.clone().probe()), now));
        }
        if sweep && heard {
            self.backend.clear_suspicion();
        }
        sample
    }

    /// A probe that is ignored is too little, and so is a request that waits: it may be a long poll.
    fn judge_muteness(&mut self, now: Instant, heard: bool, waiting: bool) {
        if self.backend.is_mute() {
            // It was so before a reload.
            self.unheard.get_or_insert((now.checked_sub(PROBE_TIMEOUT).unwrap_or(now), now));
        }
        if waiting {
            self.unheard.get_or_insert((now, now)).1 = now;
        }
        self.unheard.take_if(|(_, last)| heard || now - *last > MUTE_MEMORY);
        let ignores_requests = self.unheard.is_some_and(|(first, _)| now - first >= PROBE_TIMEOUT);
        self.backend.set_mute(ignores_requests && self.backend.ignores_probes());
    }

    fn apply(&mut self, now: Instant, standing: Standing, has_peer: bool, sample: &Sample) {
        let probed_at = self.probe.as_ref().map(|probe| probe.1).filter(|_| self.is_probing());
        let is_frozen = probed_at.zip(self.silent_since).is_some_and(|(a, b)| now - a.max(b) >= SLOW_PROBE);
        self.backend.set_ejected(match standing {
            Standing::In => (is_frozen && has_peer).then_some("it has stopped answering"),
            Standing::Out(cause) | Standing::Trial(cause) => Some(match cause {
                Cause::Errors => "it fails far more requests than its peers",
                Cause::Latency => "it is far slower than its peers",
            }),
        });
        let is_due = matches!(standing, Standing::Trial(_));
        match self.trial_since {
            _ if !is_due => {
                self.trial_since = None;
                self.backend.withdraw_trial();
            }
            Some(since) if sample.is_empty() && now - since < TRIAL_LIMIT => {
                if now - since >= TRIAL_OFFER {
                    self.backend.open_trial();
                }
            }
            _ => {
                self.trial_since = Some(now);
                self.backend.offer_trial();
            }
        }
    }

    fn is_probing(&self) -> bool {
        self.probe.as_ref().is_some_and(|(task, _)| !task.is_finished())
    }
}
