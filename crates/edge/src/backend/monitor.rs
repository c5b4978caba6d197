//! Looks at a pool ten times a second, to judge its backends and to close spare connections.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkwire_server::Ailments;
use tokio::task::JoinHandle;

use super::condition::{Echo, Event, Health};
use super::descriptors;
use super::health::{Backend, PROBE_TIMEOUT};
use super::outlier::{Cause, Outliers, Sample, Standing};
use super::roster::{Member, Roster};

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
    member: Arc<Member>,
    /// Since when it has owed an answer and given none.
    silent_since: Option<Instant>,
    /// When a request first waited that it has not been heard since, and when one last did.
    unheard: Option<(Instant, Instant)>,
    /// The latest, and when it began.
    probe: Option<(JoinHandle<()>, Instant)>,
    trial_since: Option<Instant>,
    /// A probe whose only use is to overtake the requests that wait.
    overtaker: Option<JoinHandle<()>>,
}

/// Watches a pool while it is in use.
pub(super) fn start(roster: Arc<Roster>, ailments: Ailments) {
    tokio::spawn(watch(roster, ailments));
}

async fn watch(roster: Arc<Roster>, ailments: Ailments) {
    let mut ailment = None;
    let mut pool = Vec::new();
    let mut outliers = Outliers::new(0);
    let (mut now, mut looked) = (Instant::now(), Instant::now());
    for look in 0.. {
        if !roster.is_in_use() {
            return;
        }
        roster.tick();
        pool = rearrange(pool, roster.members(), &mut outliers);
        if descriptors::are_scarce() {
            descriptors::close_idle();
        }
        // Its clock stands still while the edge does not run, which is no silence of a backend.
        now += std::mem::replace(&mut looked, Instant::now()).elapsed().min(LONGEST_LOOK);
        let is_up = |it: &Monitored| usize::from(it.backend.health() == Health::Up);
        let mut up: usize = pool.iter().map(is_up).sum();
        let mut looks = Vec::with_capacity(pool.len());
        for monitored in &mut pool {
            let sample = monitored.look(now, up > is_up(monitored), look % SWEEP_EVERY_LOOKS == 0);
            looks.push((sample, monitored.backend.health() <= Health::Ejected));
        }
        let standings = outliers.judge(now, &looks);
        for ((monitored, standing), (sample, _)) in pool.iter_mut().zip(standings).zip(&looks) {
            let peers_up = up.saturating_sub(is_up(monitored));
            monitored.apply(now, standing, peers_up > 0, sample);
            up = peers_up + is_up(monitored);
        }
        let has_trials = pool.iter().any(|it| it.trial_since.is_some());
        roster.pools().iter().flatten().for_each(|it| it.set_has_trials(has_trials));
        let is_sick = roster.is_essential() && pool.iter().all(|it| it.backend.condition().is_gone());
        if is_sick != ailment.is_some() {
            ailment = is_sick.then(|| ailments.report());
        }
        let next_look = tokio::time::Instant::now() + LOOK_EVERY;
        while tokio::time::timeout_at(next_look, roster.changed.notified()).await.is_ok() {
            roster.refresh();
        }
    }
}

/// Keeps what is known of the backends that are still `members`.
fn rearrange(pool: Vec<Monitored>, members: Vec<Arc<Member>>, outliers: &mut Outliers) -> Vec<Monitored> {
    if pool.iter().map(|it| Arc::as_ptr(&it.member)).eq(members.iter().map(Arc::as_ptr)) {
        return pool;
    }
    let mut known: HashMap<_, _> =
        pool.into_iter().enumerate().map(|it| (Arc::as_ptr(&it.1.member), it)).collect();
    let keep = |member: Arc<Member>| match known.remove(&Arc::as_ptr(&member)) {
        Some((place, monitored)) => (Some(place), monitored),
        None => (None, Monitored::new(member)),
    };
    let (places, pool): (Vec<_>, _) = members.into_iter().map(keep).unzip();
    outliers.rearrange(&places);
    pool
}

impl Monitored {
    fn new(member: Arc<Member>) -> Self {
        let backend = member.backend.clone();
        Self {
            backend,
            member,
            silent_since: None,
            unheard: None,
            probe: None,
            trial_since: None,
            overtaker: None,
        }
    }

    /// Gathers what the workers have seen, and starts a probe if one is due.
    fn look(&mut self, now: Instant, has_peer: bool, sweep: bool) -> Sample {
        let (mut sample, mut heard, mut waiting) = (Sample::default(), false, false);
        for upstream in &self.member.upstreams {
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
        if self.member.upstreams.iter().any(|upstream| upstream.wants_overtaking()) {
            self.overtake();
        }
        if sweep && heard {
            self.backend.clear_suspicion();
        }
        sample
    }

    /// Where only long polls wait, no answer shows that they are in no queue.
    fn overtake(&mut self) {
        if self.backend.health() != Health::Up
            || self.overtaker.as_ref().is_some_and(|task| !task.is_finished())
        {
            return;
        }
        let member = self.member.clone();
        self.overtaker = Some(tokio::spawn(async move {
            let sent = Instant::now();
            if member.backend.echo().await == Some(Echo::Good) {
                member.upstreams.iter().for_each(|upstream| upstream.on_served(sent));
            }
        }));
    }

    fn judge_muteness(&mut self, now: Instant, heard: bool, waiting: bool) {
        if self.backend.condition().is_mute {
            // It may have been so in another pool.
            self.unheard.get_or_insert((now.checked_sub(PROBE_TIMEOUT).unwrap_or(now), now));
        }
        if waiting {
            self.unheard.get_or_insert((now, now)).1 = now;
        }
        self.unheard.take_if(|(_, last)| heard || now - *last > MUTE_MEMORY);
        let ignores_requests = self.unheard.is_some_and(|(first, _)| now - first >= PROBE_TIMEOUT);
        self.backend.note(Event::Watched { ignores_requests }, &"");
    }

    fn apply(&mut self, now: Instant, standing: Standing, has_peer: bool, sample: &Sample) {
        let probed_at = self.probe.as_ref().map(|probe| probe.1).filter(|_| self.is_probing());
        let is_frozen = probed_at.zip(self.silent_since).is_some_and(|(a, b)| now - a.max(b) >= SLOW_PROBE);
        let cause = match standing {
            Standing::In => (is_frozen && has_peer).then_some("it has stopped answering"),
            Standing::Out(cause) | Standing::Trial(cause) => Some(match cause {
                Cause::Errors => "it fails far more requests than its peers",
                Cause::Latency => "it is far slower than its peers",
            }),
        };
        self.backend
            .note(Event::Judged { is_frozen, is_ejected: cause.is_some() }, &cause.unwrap_or_default());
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
