//! Shows that the checker can fail: puts one fault at a time into a copy of a real drill's histories.

use std::path::PathBuf;

use anyhow::Context;

use super::{
    Blow, Checker, Doubt, Ended, Event, Executed, Findings, Moment, Outcome, Purpose, Reach, Repeat,
    Response, Rule, Seen, Sent,
};
use crate::map::Map;
use crate::workload::{Class, Start};

/// A fault's name, what must find it, and how it is put in. That gives `None` if the histories have no place for it.
type Seed = (&'static str, Catcher, fn(&mut Record) -> Option<()>);

enum Catcher {
    Rule(Rule),
    /// An aim with these words in its name.
    Aim(&'static str),
}

#[derive(Clone)]
struct Record(Vec<Vec<Event>>);

#[rustfmt::skip]
const SEEDS: &[Seed] = {
    use Catcher::{Aim, Rule as By};
    use Rule::*;
    &[
        ("a request never ends", By(EndsOnce), |it| it.remove(|event| matches!(event, Event::Ended(_)))),
        ("a request ends twice", By(EndsOnce), |it| it.copy(|event| matches!(event, Event::Ended(_))).map(drop)),
        ("a head is late", By(EndsOnce), |it| it.answered(Repeat::Free).map(|end| end.head_ms = 76_001)),
        ("a body is wrong", By(Exact), |it| response(it.answered(Repeat::Free)?).map(|got| got.right_body = false)),
        ("a header changes", By(Exact), Record::change_a_header),
        ("a key runs twice", By(AtMostOnce), |it| it.run_again(Repeat::OwnKey).map(drop)),
        ("a payment runs under two keys", By(AtMostOnce), |it| it.run_again(Repeat::DrawnKey).map(|run| run.key = Some("k".into()))),
        ("a write is sent again", By(AtMostOnce), |it| it.run_again(Repeat::Never).map(drop)),
        ("a replay differs", By(Agreement), |it| response(it.audit()?.1).map(|got| got.status = 201)),
        ("a confirmed payment never ran", By(ConfirmedRan), Record::erase_a_payment),
        ("a payment is forgotten", By(Replayable), |it| it.audit().map(|(_, end)| fail(end))),
        ("a write that ran is denied", By(NotProcessed), |it| it.answered(Repeat::Never).map(deny)),
        ("a payment that ran is denied", By(NotProcessed), |it| it.audit().map(|(_, end)| deny(end))),
        ("another phone gets a replay", By(Private), Record::replay_to_a_thief),
        ("a doubt at an edge that lived", By(DoubtHasCause), |it| it.leave_in_doubt(Reach::Edges)),
        ("a doubt in the release", By(DoubtHasCause), |it| it.leave_in_doubt(Reach::Release)),
        ("a doubt from a region's cut", By(DoubtHasCause), |it| it.leave_in_doubt(Reach::Outage)),
        ("a write fails in the release", By(FailureHasCause), |it| it.moved(Repeat::Never, Reach::Release).map(fail)),
        ("a read fails in a lost zone", By(FailureHasCause), |it| it.moved(Repeat::Free, Reach::Shared).map(fail)),
        ("a ride notices a region's cut", By(FailureHasCause), |it| it.moved(Repeat::Never, Reach::Outage).map(fail)),
        ("an edge panics", By(Recovers), |it| it.conduct(Event::Mishap("a panic".into()))),
        ("a payment has no handle", By(Resumable), |it| it.answered(Repeat::DrawnKey).map(|end| { end.drawn = None; fail(end) })),
        ("a doubt is not listed", By(Resumable), Record::hide_a_doubt),
        ("a connection is refused", By(NoneRefused), Record::refuse_a_knock),
        ("a limit is passed", By(Bounded), Record::pass_a_limit),
        ("launches stay away", Aim("first launch"), |it| it.send_away(|moment| matches!(moment, Moment::Settled { .. }))),
        ("restarts begin away", Aim("later launches"), |it| it.send_away(|moment| moment == Moment::Opening(Start::Restart))),
        ("the search is costly", Aim("in kB"), Record::inflate_the_search),
        ("a third round trip", Aim("farthest region"), |it| it.slow(Reach::Calm, 300, |seen| seen.repeat == Repeat::OwnKey)),
        ("keys are drawn far away", Aim("own region"), |it| it.slow(Reach::Calm, 200, |seen| seen.repeat == Repeat::DrawnKey)),
        ("the release is felt", Aim("over a calm"), |it| it.slow(Reach::Release, 100_000, |seen| seen.class == Class::Ride)),
        ("the release drags on", Aim("length"), |it| it.blow(Reach::Release).map(|blow| blow.mended_ms += 600_001)),
        ("phones leave late", Aim("at a lost edge"), Record::leave_late),
        ("phones crowd one edge", Aim("fullest edge"), Record::crowd_one_edge),
        ("payments stand still", Aim("longest stop"), |it| it.slow(Reach::Outage, 1_501, |seen| seen.repeat == Repeat::DrawnKey)),
    ]
};

/// Gives the name of each fault, and whether the checker found more with it than without. It holds every event in memory.
pub fn seed_faults(paths: &[PathBuf]) -> anyhow::Result<Vec<(&'static str, bool)>> {
    let read = |path: &PathBuf| {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::Ok(serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?)
    };
    let record = Record(paths.iter().map(read).collect::<anyhow::Result<_>>()?);
    let before = record.check()?;
    let try_seed = |(name, catcher, seed): &Seed| {
        let mut copy = record.clone();
        seed(&mut copy).with_context(|| {
            format!("cannot seed \"{name}\": give the histories of a drill with every act")
        })?;
        Ok((*name, catcher.finds(&before, &copy.check()?)))
    };
    SEEDS.iter().map(try_seed).collect()
}

impl Catcher {
    fn finds(&self, before: &Findings, after: &Findings) -> bool {
        match self {
            Self::Rule(rule) => {
                let count =
                    |findings: &Findings| findings.violations.iter().filter(|it| it.rule == *rule).count();
                count(after) > count(before)
            }
            // On a slow machine an aim may have been missed already, even by as much as it can be.
            Self::Aim(words) => before.aims.iter().zip(&after.aims).any(|(old, new)| {
                let is_worse = new.value != old.value || old.value == 0.0 || old.value.is_infinite();
                new.name.contains(words) && !new.is_met() && is_worse
            }),
        }
    }
}

impl Record {
    fn check(&self) -> anyhow::Result<Findings> {
        let mut checker = Checker::default();
        for events in &self.0 {
            let lines = events.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
            checker.read("a copy", lines.join("\n").as_bytes())?;
        }
        Ok(checker.finish())
    }

    fn events(&mut self) -> impl Iterator<Item = &mut Event> {
        self.0.iter_mut().flatten()
    }

    fn endings(&mut self) -> impl Iterator<Item = &mut Ended> {
        self.events().filter_map(|event| if let Event::Ended(ended) = event { Some(ended) } else { None })
    }

    fn sightings(&mut self) -> impl Iterator<Item = &mut Seen> {
        self.endings().filter_map(|ended| ended.seen.as_mut())
    }

    fn blow(&mut self, reach: Reach) -> Option<&mut Blow> {
        self.events().find_map(|event| match event {
            Event::Blow(blow) if blow.reach == reach => Some(blow),
            _ => None,
        })
    }

    fn map(&mut self) -> Option<Map> {
        self.events().find_map(|event| if let Event::Map(map) = event { Some(map.clone()) } else { None })
    }

    fn answered(&mut self, repeat: Repeat) -> Option<&mut Ended> {
        self.endings().find(|ended| {
            matches!(ended.outcome, Outcome::Response(Response { status: 200, .. }))
                && ended.seen.is_some_and(|seen| seen.repeat == repeat)
        })
    }

    /// An answered request, moved to the middle of a blow.
    fn moved(&mut self, repeat: Repeat, reach: Reach) -> Option<&mut Ended> {
        let due_ms = self.blow(reach).map(|blow| blow.struck_ms.midpoint(blow.mended_ms))?;
        let ended = self.answered(repeat)?;
        ended.seen = Some(Seen { due_ms, wait_ms: 0, ..ended.seen? });
        Some(ended)
    }

    /// The first call that sends a confirmed payment again.
    fn audit(&mut self) -> Option<(&mut Sent, &mut Ended)> {
        let mut events = self.events();
        let sent = events.find_map(|event| match event {
            Event::Sent(sent) if sent.purpose == Purpose::Audit => Some(sent),
            _ => None,
        })?;
        let ended = events.find_map(|event| match event {
            Event::Ended(ended) if ended.id == sent.id => Some(ended),
            _ => None,
        })?;
        Some((sent, ended))
    }

    fn remove(&mut self, is_wanted: impl Fn(&Event) -> bool) -> Option<()> {
        self.0
            .iter_mut()
            .find_map(|events| events.iter().position(&is_wanted).map(|at| drop(events.remove(at))))
    }

    /// Adds a copy of the first such event to the end of its history.
    fn copy(&mut self, is_wanted: impl Fn(&Event) -> bool) -> Option<&mut Event> {
        self.0.iter_mut().find_map(|events| {
            events.push(events.iter().find(|event| is_wanted(event))?.clone());
            events.last_mut()
        })
    }

    fn conduct(&mut self, event: Event) -> Option<()> {
        self.copy(|event| matches!(event, Event::Map(_))).map(|place| *place = event)
    }

    fn run_again(&mut self, repeat: Repeat) -> Option<&mut Executed> {
        let received = response(self.answered(repeat)?)?.received?;
        match self.copy(|event| matches!(event, Event::Executed(run) if run.fingerprint == received))? {
            Event::Executed(run) => Some(run),
            _ => None,
        }
    }

    fn change_a_header(&mut self) -> Option<()> {
        let another = response(self.answered(Repeat::Never)?)?.received;
        response(self.answered(Repeat::Free)?).map(|got| got.received = another)
    }

    fn replay_to_a_thief(&mut self) -> Option<()> {
        let another = response(self.answered(Repeat::Never)?)?.received?;
        self.audit().map(|(sent, _)| *sent = Sent { phone: u32::MAX, fingerprint: another, ..sent.clone() })
    }

    fn erase_a_payment(&mut self) -> Option<()> {
        let execution = response(self.answered(Repeat::DrawnKey)?)?.execution.clone();
        self.remove(|event| matches!(event, Event::Executed(run) if run.execution == execution))
    }

    fn leave_in_doubt(&mut self, reach: Reach) -> Option<()> {
        let key = self.moved(Repeat::DrawnKey, reach)?.drawn.as_ref()?.key.clone();
        self.conduct(Event::Doubt(Doubt { key, pid: 0 }))
    }

    fn hide_a_doubt(&mut self) -> Option<()> {
        let execution = response(self.answered(Repeat::DrawnKey)?)?.execution.clone();
        let has_it = |ended: &&mut Ended| matches!(&ended.outcome, Outcome::Response(got) if got.execution == execution);
        self.endings().filter(has_it).map(fail).last()
    }

    fn refuse_a_knock(&mut self) -> Option<()> {
        let mut knocks =
            self.events().filter_map(|event| if let Event::Knocks(it) = event { Some(it) } else { None });
        knocks.next().map(|knocks| knocks.refused.push("refused".into()))
    }

    fn pass_a_limit(&mut self) -> Option<()> {
        let mut peaks =
            self.events().filter_map(|event| if let Event::Peak(it) = event { Some(it) } else { None });
        peaks.next().map(|peak| peak.value = peak.limit + 1.0)
    }

    /// Puts these requests on an edge that is in no city.
    fn send_away(&mut self, is_wanted: fn(Moment) -> bool) -> Option<()> {
        let nowhere = Some(([127, 0, 0, 1], 1).into());
        for seen in self.sightings().filter(|seen| seen.moment.is_some_and(is_wanted)) {
            *seen = Seen { from: nowhere, to: nowhere, ..*seen };
        }
        Some(())
    }

    fn inflate_the_search(&mut self) -> Option<()> {
        for seen in self.sightings() {
            if let Some(Moment::Settled { bytes, .. }) = &mut seen.moment {
                *bytes += 20_001;
            }
        }
        Some(())
    }

    /// Delays such requests from the start of a blow on.
    fn slow(&mut self, reach: Reach, by_ms: u64, is_wanted: fn(&Seen) -> bool) -> Option<()> {
        let struck_ms = self.blow(reach)?.struck_ms;
        self.sightings()
            .filter(|seen| seen.due_ms >= struck_ms && is_wanted(seen))
            .map(|seen| seen.wait_ms += by_ms)
            .last()
    }

    fn leave_late(&mut self) -> Option<()> {
        let from = Some(self.blow(Reach::Edges)?.edges.first()?.address);
        self.sightings()
            .for_each(|seen| *seen = Seen { from, to: None, wait_ms: seen.wait_ms + 601, ..*seen });
        Some(())
    }

    fn crowd_one_edge(&mut self) -> Option<()> {
        let edge = self.map()?.edges.first()?.address;
        self.sightings().map(|seen| seen.to = Some(edge)).last()
    }
}

fn response(ended: &mut Ended) -> Option<&mut Response> {
    if let Outcome::Response(response) = &mut ended.outcome { Some(response) } else { None }
}

fn fail(ended: &mut Ended) {
    ended.outcome = Outcome::Unknown("seeded".into());
}

fn deny(ended: &mut Ended) {
    ended.outcome = Outcome::NotProcessed("seeded".into());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rule_has_a_seeded_fault() {
        for rule in [&Rule::OF_CALLS[..], &Rule::OF_FAULTS, &Rule::OF_FLEETS].concat() {
            assert!(
                SEEDS.iter().any(|(_, by, _)| matches!(by, Catcher::Rule(own) if *own == rule)),
                "{rule:?}"
            );
        }
    }
}
