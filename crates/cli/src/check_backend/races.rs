//! The rules that only two requests at once can show.
//!
//! Most faults need settling to arrive between a handler's insert and its commit, which may be a fraction of a millisecond
//! apart. So the delay between the two requests homes in on the moment at which the winner changes.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;

use super::backend::Ready;
use super::exchange::{Attempt, Exchange, Finding, Role};
use super::report::{Report, Rule};
use super::steps::{Subject, settle_patiently};

/// How many races run side by side.
const LANES: u32 = 4;
/// There is one race of two attempts for so many against settling.
const RACES_FOR_EACH_TWIN: u32 = 10;
/// One race in so many is aimed anywhere in the rest of the handler's time.
const RACES_FOR_EACH_STRAY: u32 = 5;
const SHORTEST_STEP_S: f64 = 0.000_2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Winner {
    Handler,
    Settling,
}

/// By how many seconds settling is sent after the payment. It may be negative.
struct Aim {
    delay: f64,
    step: f64,
    /// The delay stays within this of zero.
    reach: f64,
    last: Option<Winner>,
}

struct Track<'a> {
    subjects: &'a [Subject<'a>],
    report: RefCell<&'a mut Report>,
    /// By [`Winner`].
    wins: [Cell<u32>; 2],
}

/// If every payment that is sent were to run.
pub(super) fn most_payments(races: u32) -> usize {
    races as usize + 2 * races.div_ceil(RACES_FOR_EACH_TWIN) as usize
}

pub(super) async fn run(subjects: &[Subject<'_>], races: u32, report: &mut Report) -> Result<()> {
    let track = Track { subjects, report: report.into(), wins: Default::default() };
    try_join_all((0..LANES).map(|lane| track.run_lane((lane..races).step_by(LANES as usize)))).await?;
    let [handler, settling] = track.wins.map(Cell::into_inner);
    report.note(format!("Of {races} races, the handler won {handler} and settling won {settling}."));
    ensure!(
        report.is_broken() || handler.min(settling) >= races / 20,
        "the races show nothing, since the handler won {handler} of {races} and settling won {settling}. Check that the \
         sample can be paid many times, and that the backend takes {} requests at once",
        2 * LANES
    );
    Ok(())
}

impl Track<'_> {
    async fn run_lane(&self, numbers: impl Iterator<Item = u32>) -> Result<()> {
        let slowest = self.subjects.iter().map(|subject| subject.payment_time).max().unwrap_or_default();
        let mut aim = Aim::new(slowest);
        for number in numbers {
            let pick = || &self.subjects[rand::random_range(..self.subjects.len())];
            let payer = pick();
            if number % RACES_FOR_EACH_STRAY == RACES_FOR_EACH_STRAY - 1 {
                let later = rand::random::<f64>() * payer.payment_time.as_secs_f64();
                self.race_settling(payer, pick(), aim.delay + later).await?;
            } else if let Some(winner) = self.race_settling(payer, pick(), aim.draw()).await? {
                aim.learn(winner);
            }
            if number % RACES_FOR_EACH_TWIN == 0 && payer.voids {
                self.race_twins(payer, pick()).await?;
            }
        }
        Ok(())
    }

    async fn race_settling(
        &self,
        payer: &Subject<'_>,
        settler: &Subject<'_>,
        delay: f64,
    ) -> Result<Option<Winner>> {
        let attempt = Attempt::first();
        let payment = payer.backend.prepare(Role::Pay, &attempt).await?;
        let question = settler.backend.prepare(Role::Settle, &attempt).await?;
        let (paid, raced) = tokio::join!(send_after(payment, -delay), send_after(question, delay));
        let last = settle_patiently(settler.backend, &attempt).await?;

        let shown = [&paid, &raced, &last];
        let is_void = [&raced, &last].iter().any(|settled| settled.finding() == Finding::Void);
        let has_run =
            paid.has_run() || [&raced, &last].iter().any(|settled| settled.finding() == Finding::Result);
        let mut report = self.report.borrow_mut();
        // A handler that fails on its insert may have acted before it.
        let is_turned_away = paid.finding() == Finding::Conflict;
        report.judge(Rule::VoidOrRun, !is_void || !has_run && is_turned_away, &shown);
        if paid.has_run() {
            report.judge(Rule::NamesResult, paid.finding() == Finding::Result, &shown);
        }
        if paid.has_run() && !is_void {
            // An edge takes the first result as final.
            let is_early_result = matches!(raced.finding(), Finding::Result | Finding::OtherResult);
            let is_kept = last.replays(&paid) && (!is_early_result || raced.replays(&paid));
            report.judge(Rule::ReplaysResponse, is_kept, &shown);
        }
        let winner = match raced.finding() {
            Finding::Void if !has_run => Winner::Settling,
            Finding::NotFound if !settler.voids => Winner::Settling,
            _ if paid.has_run() => Winner::Handler,
            _ => return Ok(None),
        };
        self.wins[winner as usize].update(|wins| wins + 1);
        Ok(Some(winner))
    }

    async fn race_twins(&self, one: &Subject<'_>, other: &Subject<'_>) -> Result<()> {
        let attempt = Attempt::first();
        let first = one.backend.prepare(Role::Pay, &attempt).await?;
        let second = other.backend.prepare(Role::Pay, &attempt.next()).await?;
        let (first, second) = tokio::join!(first.send(), second.send());
        let is_one_turned_away = [&first, &second].iter().any(|twin| twin.finding() == Finding::Conflict);
        self.report.borrow_mut().judge(Rule::OneOfTwins, is_one_turned_away, &[&first, &second]);
        Ok(())
    }
}

/// The runtime's own timers count whole milliseconds.
async fn send_after(request: Ready, seconds: f64) -> Exchange {
    if seconds > 0.0 {
        let wait = move || std::thread::sleep(Duration::from_secs_f64(seconds));
        tokio::task::spawn_blocking(wait).await.expect("a sleep does not panic");
    }
    request.send().await
}

impl Aim {
    fn new(payment_time: Duration) -> Self {
        let time = payment_time.as_secs_f64();
        Self { delay: 0.0, step: (time / 4.0).max(SHORTEST_STEP_S), reach: 2.0 * time + 0.1, last: None }
    }

    fn draw(&self) -> f64 {
        self.delay + rand::random_range(-0.5..0.5) * self.step
    }

    /// Favours the side that has lost. The step shrinks when the winner changes, and grows while it does not.
    fn learn(&mut self, winner: Winner) {
        let factor = if self.last.replace(winner) == Some(winner) { 1.3 } else { 0.5 };
        self.step = (self.step * factor).clamp(SHORTEST_STEP_S, self.reach);
        let change = if winner == Winner::Settling { self.step } else { -self.step };
        self.delay = (self.delay + change).clamp(-self.reach, self.reach);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_aim_finds_the_insert_within_half_a_millisecond_wherever_it_is_in_a_payment() {
        for (payment_ms, insert_s) in [(2, -0.003), (5, 0.001), (100, 0.0), (100, 0.09), (3000, 1.7)] {
            let mut aim = Aim::new(Duration::from_millis(payment_ms));
            for _ in 0..60 {
                aim.learn(if aim.delay < insert_s { Winner::Settling } else { Winner::Handler });
            }
            assert!((aim.delay - insert_s).abs() < 0.000_5, "{payment_ms} ms: {}", aim.delay);
        }
    }
}
