//! Holds histories to the promises.
//!
//! Rules about one call are judged as it is read. Rules that join phones to backends wait until every history is in,
//! so the order of the files does not matter.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, bail, ensure};
use rustc_hash::{FxHashMap, FxHashSet};

use super::account::Account;
use super::{
    Drawn, Ended, Event, Executed, Findings, Fingerprint, Knocks, Outcome, Peak, Purpose, Repeat, Response,
    Role, Rule, Sent, VERSION, Violation, aims, tolls,
};

/// How late a deadline may fire. It allows for a busy process, not for the network.
const LATENESS_MS: u64 = 1_000;

/// Checks the histories in these files together. A file that is named twice counts once.
pub fn check_files(paths: &[PathBuf]) -> anyhow::Result<Findings> {
    let mut checker = Checker::default();
    let mut seen = BTreeSet::new();
    for path in paths {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        // A pipe, as in `<(zcat history.gz)`, has no canonical path.
        if seen.insert(path.canonicalize().unwrap_or_else(|_| path.clone())) {
            checker.read(&path.display().to_string(), BufReader::new(file))?;
        }
    }
    Ok(checker.finish())
}

/// Takes histories one by one. It keeps about a hundred bytes for each request, and a few hundred for each key.
#[derive(Default)]
pub struct Checker {
    findings: Findings,
    has_phones: bool,
    has_backend: bool,
    has_conductor: bool,
    has_peaks: bool,
    has_knocks: bool,
    account: Account,
    /// Payments whose outcome is unknown, and that came with no handle.
    unresumable: Vec<Place>,
    requests: FxHashMap<Fingerprint, Fate>,
    not_processed: Vec<(Place, Fingerprint)>,
    /// Successes that did not say what the backend received, which only another backend may do.
    unattested: Vec<Place>,
    keys: BTreeMap<String, Key>,
    /// Executions that nobody may repeat, and whose key if any is not the app's, by what the app sent.
    unrepeatable: FxHashMap<Fingerprint, Vec<(Place, Option<String>)>>,
}

/// What is known about the requests with one fingerprint. A workload may hold the same request many times.
#[derive(Default)]
struct Fate {
    executed: bool,
    /// How many calls it is known from, and how many of those may have run.
    calls: u32,
    may_have_run: u32,
}

#[derive(Default)]
struct Key {
    /// Whether an app chose it, and not its client.
    is_the_apps: bool,
    calls: Vec<Call>,
    executions: Vec<(Place, Executed)>,
}

struct Call {
    place: Place,
    sent: Sent,
    outcome: Outcome,
}

/// A line of a history.
#[derive(Clone)]
struct Place {
    file: Rc<str>,
    line: usize,
}

impl Checker {
    /// Reads one history. It fails if the text is not a history; a broken promise is a finding, not a failure.
    pub fn read(&mut self, name: &str, history: impl BufRead) -> anyhow::Result<()> {
        let file = Rc::<str>::from(name);
        let mut role = None;
        let mut is_wired = false;
        let mut open = BTreeMap::new();
        for (text, line) in history.lines().zip(1..) {
            let place = Place { file: file.clone(), line };
            let text = text.with_context(|| format!("cannot read {place}"))?;
            if text.trim().is_empty() {
                continue;
            }
            let event =
                serde_json::from_str(&text).with_context(|| format!("{place} is not a history event"))?;
            match (role, event) {
                (None, Event::Begin { version, writer }) => {
                    ensure!(version == VERSION, "{place}: this build reads version {VERSION}, not {version}");
                    self.has_backend |= writer == Role::Backend;
                    self.has_conductor |= writer == Role::Conductor;
                    self.has_phones |= matches!(writer, Role::Phones { .. });
                    role = Some(writer);
                }
                (Some(Role::Phones { .. }), Event::Sent(sent)) => {
                    self.findings.requests += 1;
                    ensure!(
                        open.insert(sent.id, (place.clone(), sent)).is_none(),
                        "{place} reuses an open id"
                    );
                }
                (Some(Role::Phones { head_limit_ms, stall_limit_ms }), Event::Ended(ended)) => {
                    self.check_deadlines(&place, &ended, head_limit_ms, stall_limit_ms);
                    match open.remove(&ended.id) {
                        Some((_, sent)) => {
                            self.add_sighting(&place, &sent, &ended, is_wired);
                            self.add_call(Call { place, sent, outcome: ended.outcome }, ended.drawn)
                        }
                        None => self.violate(Rule::EndsOnce, &place, "ends a request that is not open"),
                    }
                }
                (Some(Role::Backend), Event::Executed(executed)) => self.add_execution(place, executed),
                (Some(Role::Phones { .. }), Event::Wired) => is_wired = true,
                (Some(Role::Conductor), Event::Map(map)) => {
                    self.account.map =
                        Some(map.checked().with_context(|| format!("cannot use the map at {place}"))?);
                }
                (Some(Role::Conductor), Event::Blow(blow)) => self.account.blows.push(blow),
                (Some(Role::Conductor), Event::Doubt(doubt)) => self.account.doubts.push(doubt),
                (Some(Role::Conductor), Event::Peak(peak)) => self.check_peak(&place, &peak),
                (Some(Role::Conductor), Event::Knocks(knocks)) => self.check_knocks(&place, &knocks),
                (Some(Role::Conductor), Event::Mishap(what)) => self.violate(Rule::Recovers, &place, what),
                _ => {
                    bail!("{place} is out of place: a history is one `begin` line, then that writer's events")
                }
            }
        }
        ensure!(role.is_some(), "{name} is empty");
        for (place, sent) in open.into_values() {
            self.violate(Rule::EndsOnce, &place, "the request never ended");
            self.add_call(Call { place, sent, outcome: Outcome::Cancelled }, None);
        }
        Ok(())
    }

    /// Judges everything that was read.
    pub fn finish(mut self) -> Findings {
        self.check_unrepeatable();
        for (place, fingerprint) in std::mem::take(&mut self.not_processed) {
            let fate = &self.requests[&fingerprint];
            if fate.executed && fate.may_have_run == 0 {
                self.violate(Rule::NotProcessed, &place, "a backend executed this request");
            }
        }
        if self.has_backend {
            for place in std::mem::take(&mut self.unattested) {
                self.violate(
                    Rule::Exact,
                    &place,
                    "the response lacks the backend's fingerprint of the request",
                );
            }
        }
        if self.account.map.is_some() {
            self.check_resumable();
        }
        let mut audited = false;
        for (name, key) in std::mem::take(&mut self.keys) {
            audited |= key.calls.iter().any(|call| call.sent.purpose == Purpose::Audit);
            self.check_executions(&name, &key);
            self.check_responses(&name, &key);
            self.count(&key);
        }
        let is_checked = |rule| match rule {
            Rule::AtMostOnce => self.has_backend,
            Rule::ConfirmedRan | Rule::NotProcessed => self.has_backend && self.has_phones,
            Rule::Replayable | Rule::Resumable => audited,
            Rule::EndsOnce | Rule::Exact | Rule::Agreement | Rule::Private => self.has_phones,
            Rule::DoubtHasCause | Rule::FailureHasCause => !self.account.sightings.is_empty(),
            Rule::Recovers => true,
            Rule::NoneRefused => self.has_knocks,
            Rule::Bounded => self.has_peaks,
        };
        let mut rules = Rule::OF_CALLS.to_vec();
        if self.has_conductor {
            rules.extend(Rule::OF_FAULTS);
        }
        if self.account.map.is_some() {
            rules.extend(Rule::OF_FLEETS);
        }
        let unchecked = rules.iter().copied().filter(|&rule| !is_checked(rule)).collect();
        self.findings.violations.extend(self.account.violations());
        let tolls = tolls::tolls(&self.account);
        Findings { aims: aims::aims(&self.account, &tolls), tolls, rules, unchecked, ..self.findings }
    }

    fn add_sighting(&mut self, place: &Place, sent: &Sent, ended: &Ended, is_wired: bool) {
        let Some(seen) = &ended.seen else { return };
        let key = sent.key.as_deref().or(ended.drawn.as_ref().map(|drawn| drawn.key.as_str()));
        if seen.repeat == Repeat::DrawnKey && key.is_none() && matches!(ended.outcome, Outcome::Unknown(_)) {
            self.unresumable.push(place.clone());
        }
        self.account.see(seen, sent.phone, is_wired, key, &ended.outcome);
    }

    /// A fleet's phones resume every payment at the end. One that ran, or may have, must by then be answered or listed.
    fn check_resumable(&mut self) {
        for place in std::mem::take(&mut self.unresumable) {
            self.violate(Rule::Resumable, &place, "the outcome is unknown, and there is no handle");
        }
        let listed: FxHashSet<_> = self.account.doubts.iter().map(|doubt| &doubt.key).collect();
        let mut lost = Vec::new();
        for (name, key) in self.keys.iter().filter(|(name, _)| !listed.contains(name)) {
            if key.calls.iter().all(|call| call.confirmation().is_none()) {
                let unsure = key.calls.iter().rfind(|call| call.may_have_run()).map(|call| &call.place);
                let place = unsure.or(key.executions.first().map(|(place, _)| place));
                lost.extend(
                    place.map(|place| (place.clone(), format!("key {name} is neither answered nor listed"))),
                );
            }
        }
        for (place, what) in lost {
            self.violate(Rule::Resumable, &place, what);
        }
    }

    fn check_peak(&mut self, place: &Place, Peak { of, value, limit }: &Peak) {
        self.has_peaks = true;
        if value > limit {
            self.violate(Rule::Bounded, place, format_args!("{of} was {value}, and may be {limit}"));
        }
    }

    fn check_knocks(&mut self, place: &Place, Knocks { edge, tried, refused }: &Knocks) {
        self.has_knocks |= *tried > 0;
        for why in refused {
            self.violate(Rule::NoneRefused, place, format_args!("{edge}: {why}"));
        }
    }

    fn check_deadlines(&mut self, place: &Place, ended: &Ended, head_limit_ms: u64, stall_limit_ms: u64) {
        if ended.head_ms > head_limit_ms.saturating_add(LATENESS_MS) {
            self.violate(
                Rule::EndsOnce,
                place,
                format_args!("waited {} ms for a response head", ended.head_ms),
            );
        }
        if ended.stall_ms > stall_limit_ms.saturating_add(LATENESS_MS) {
            self.violate(
                Rule::EndsOnce,
                place,
                format_args!("waited {} ms for more of a body", ended.stall_ms),
            );
        }
    }

    fn add_call(&mut self, mut call: Call, drawn: Option<Drawn>) {
        let is_the_apps = call.sent.key.is_some() && call.sent.purpose == Purpose::First;
        self.add_fate(&call);
        if let Some(Drawn { key, fingerprint }) = drawn {
            call.sent = Sent { key: Some(key), fingerprint, ..call.sent };
            self.requests.entry(fingerprint).or_default().may_have_run += u32::from(call.may_have_run());
        }
        if let Outcome::Response(response) = &call.outcome {
            self.check_exact(&call.place, &call.sent, response);
        }
        if let Some(key) = call.sent.key.clone() {
            let key = self.keys.entry(key).or_default();
            key.is_the_apps |= is_the_apps;
            key.calls.push(call);
        }
    }

    fn add_fate(&mut self, call: &Call) {
        let fate = self.requests.entry(call.sent.fingerprint).or_default();
        fate.calls += 1;
        fate.may_have_run += u32::from(call.may_have_run());
        if !call.may_have_run() {
            self.not_processed.push((call.place.clone(), call.sent.fingerprint));
        }
    }

    /// A key cannot show that a call ran twice if each run had a key of its own, as after steering, or had none, as
    /// after a hedge or a replay of early data. So runs are also counted against the calls that could cause them.
    fn check_unrepeatable(&mut self) {
        for (name, key) in self.keys.iter().filter(|(_, key)| !key.is_the_apps) {
            let Some((place, Executed { keyless: Some(sent), .. })) = key.executions.first() else {
                continue;
            };
            // The first call may have been denied, and the key have run when its handle was resumed.
            let first = key.calls.iter().find(|call| call.sent.purpose == Purpose::First);
            if first.is_none_or(Call::may_have_run) {
                self.unrepeatable.entry(*sent).or_default().push((place.clone(), Some(name.clone())));
            }
        }
        for (sent, runs) in std::mem::take(&mut self.unrepeatable) {
            let Some(fate) = self.requests.get_mut(&sent).filter(|fate| fate.calls > 0) else { continue };
            fate.executed = true;
            for (place, key) in runs.iter().skip(fate.may_have_run.max(1) as usize) {
                self.findings.payments.executed_twice += u64::from(key.is_some());
                let (first, first_key) = &runs[0];
                let under = first_key.as_ref().map_or("with no key".into(), |key| format!("under key {key}"));
                self.violate(Rule::AtMostOnce, place, format_args!("its call also ran {under} at {first}"));
            }
        }
    }

    fn check_exact(&mut self, place: &Place, sent: &Sent, response: &Response) {
        let from_backend = response.status < 400 || response.received.is_some();
        if from_backend && !response.right_body {
            self.violate(Rule::Exact, place, "the response body was wrong");
        }
        match response.received {
            // A replay answers an earlier call, so it is judged with its key.
            Some(_) if response.replayed && sent.key.is_some() => {}
            Some(_) if response.cached && sent.key.is_none() => {}
            Some(received) if received != sent.fingerprint => {
                self.violate(Rule::Exact, place, "the backend received something other than was sent");
            }
            None if from_backend => self.unattested.push(place.clone()),
            _ => {}
        }
    }

    fn add_execution(&mut self, place: Place, executed: Executed) {
        self.requests.entry(executed.fingerprint).or_default().executed = true;
        if let Some(key) = executed.key.clone() {
            self.keys.entry(key).or_default().executions.push((place, executed));
        } else if executed.unrepeatable {
            self.unrepeatable.entry(executed.fingerprint).or_default().push((place, None));
        }
    }

    fn check_executions(&mut self, name: &str, key: &Key) {
        let Some((first, _)) = key.executions.first() else { return };
        for (place, _) in &key.executions[1..] {
            self.violate(Rule::AtMostOnce, place, format_args!("key {name} was also executed at {first}"));
        }
        for (place, executed) in &key.executions {
            if !key.calls.is_empty() && key.senders_of(executed.fingerprint).next().is_none() {
                self.violate(Rule::Exact, place, format_args!("no phone sent this request with key {name}"));
            }
        }
        for (index, call) in key.calls.iter().enumerate() {
            // Only a call made before this one ended can have been denied by it.
            let denies_execution = |(_, executed): &(Place, Executed)| {
                let earlier = key.calls[..index].iter().map(|earlier| &earlier.sent);
                earlier
                    .filter(|sent| sent.phone == call.sent.phone)
                    .any(|sent| sent.fingerprint == executed.fingerprint)
            };
            let speaks_for_earlier_calls = call.sent.purpose != Purpose::First;
            if speaks_for_earlier_calls
                && matches!(call.outcome, Outcome::NotProcessed(_))
                && key.executions.iter().any(denies_execution)
            {
                self.violate(
                    Rule::NotProcessed,
                    &call.place,
                    format_args!("an earlier call executed key {name}"),
                );
            }
        }
    }

    fn check_responses(&mut self, name: &str, key: &Key) {
        let mut first: Option<(&Place, &Response)> = None;
        for call in &key.calls {
            let place = &call.place;
            let Some(response) = call.confirmation() else {
                if call.sent.purpose == Purpose::Audit {
                    self.violate(Rule::Replayable, place, format_args!("key {name} got {:?}", call.outcome));
                }
                continue;
            };
            let (first_place, first) = *first.get_or_insert((place, response));
            let content =
                |response: &Response| (response.status, response.received, response.execution.clone());
            if content(response) != content(first) {
                self.violate(
                    Rule::Agreement,
                    place,
                    format_args!("key {name} got another answer at {first_place}"),
                );
            }
            if self.has_backend && !key.executions.iter().any(|(_, run)| run.execution == response.execution)
            {
                self.violate(
                    Rule::ConfirmedRan,
                    place,
                    format_args!("no backend recorded this run of key {name}"),
                );
            }
            if let Some(received) = response.received.filter(|_| response.replayed) {
                let senders: Vec<_> = key.senders_of(received).collect();
                if senders.is_empty() {
                    self.violate(
                        Rule::Exact,
                        place,
                        format_args!("replays a request never sent with key {name}"),
                    );
                } else if !senders.contains(&call.sent.phone) {
                    let (phone, owner) = (call.sent.phone, senders[0]);
                    self.violate(
                        Rule::Private,
                        place,
                        format_args!("phone {phone} got phone {owner}'s response"),
                    );
                }
            }
        }
    }

    fn count(&mut self, key: &Key) {
        let confirmations = || key.calls.iter().filter(|call| call.confirmation().is_some());
        let confirmed = confirmations().next().is_some();
        let unsure =
            key.calls.iter().any(|call| matches!(call.outcome, Outcome::Unknown(_) | Outcome::Cancelled));
        let payments = &mut self.findings.payments;
        payments.sent += u64::from(!key.calls.is_empty());
        payments.confirmed += u64::from(confirmed);
        payments.executed += u64::from(!key.executions.is_empty());
        payments.executed_twice += u64::from(key.executions.len() > 1);
        payments.replayed_in_audit +=
            u64::from(confirmations().any(|call| call.sent.purpose == Purpose::Audit));
        payments.unknown += u64::from(unsure && !confirmed);
    }

    fn violate(&mut self, rule: Rule, place: &Place, what: impl fmt::Display) {
        self.findings.violations.push(Violation { rule, detail: format!("{place}: {what}") });
    }
}

impl Key {
    fn senders_of(&self, fingerprint: Fingerprint) -> impl Iterator<Item = u32> {
        self.calls.iter().filter(move |call| call.sent.fingerprint == fingerprint).map(|call| call.sent.phone)
    }
}

impl Call {
    fn may_have_run(&self) -> bool {
        !matches!(self.outcome, Outcome::NotProcessed(_))
    }

    /// The response, if it tells the caller that the payment ran.
    fn confirmation(&self) -> Option<&Response> {
        match &self.outcome {
            Outcome::Response(response) if response.status < 400 || response.execution.is_some() => {
                Some(response)
            }
            _ => None,
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.file, self.line)
    }
}
