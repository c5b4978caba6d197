//! The rules that one request after another can show.

use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::sleep;

use super::backend::Backend;
use super::exchange::{Attempt, Exchange, Finding, Transcript};
use super::report::{Report, Rule};

/// How often a backend that answers 503 is asked again, and how soon.
const PENDING_TRIES: u32 = 20;
const PENDING_GAP: Duration = Duration::from_millis(250);

/// A backend, and what has been learned of it.
pub(super) struct Subject<'a> {
    pub(super) backend: &'a Backend<'a>,
    /// Otherwise it only looks payments up.
    pub(super) voids: bool,
    pub(super) payment_time: Duration,
}

/// If every payment that is sent were to run.
pub(super) fn most_payments(backends: usize) -> usize {
    5 * backends + 4 * (backends - 1)
}

pub(super) async fn run<'a>(backends: &'a [Backend<'a>], report: &mut Report) -> Result<Vec<Subject<'a>>> {
    let mut subjects = Vec::new();
    for backend in backends {
        subjects.push(check_alone(backend, report).await?);
    }
    // One that loses its own rows would seem not to share them either.
    if report.allows_races() {
        for other in &subjects[1..] {
            check_sharing(&subjects[0], other, report).await?;
            check_sharing(other, &subjects[0], report).await?;
        }
    }
    Ok(subjects)
}

/// Asks until the backend no longer says that a response is still to come, as an edge does.
pub(super) async fn settle_patiently(backend: &Backend<'_>, attempt: &Attempt) -> Result<Exchange> {
    for _ in 1..PENDING_TRIES {
        let settled = backend.settle(attempt).await?;
        if settled.finding() != Finding::Pending {
            return Ok(settled);
        }
        sleep(PENDING_GAP).await;
    }
    backend.settle(attempt).await
}

async fn check_alone<'a>(backend: &'a Backend<'a>, report: &mut Report) -> Result<Subject<'a>> {
    let paid = pay_sample(backend).await?;
    report.judge(Rule::NamesResult, paid.finding() == Finding::Result, &[&paid]);
    report.judge(Rule::FramesResponse, !paid.is_unframed(), &[&paid]);
    if let Ok(reply) = &paid.reply
        && !larkwire::semantics::is_success(reply.status)
    {
        report.note(format!(
            "{backend} ends the sample with {}, so no successful payment was tested.",
            reply.status
        ));
    }
    for asked in [paid.attempt.clone(), paid.attempt.next()] {
        let settled = settle_patiently(backend, &asked).await?;
        let is_void = settled.finding() == Finding::Void;
        if asked.name == paid.attempt.name && !report.judge(Rule::KeepsRow, !is_void, &[&paid, &settled]) {
            break;
        }
        if report.judge(Rule::ReplaysResponse, settled.replays(&paid), &[&paid, &settled]) {
            report.judge(Rule::FramesResponse, !settled.is_unframed(), &[&settled]);
        }
    }

    let unknown = settle_patiently(backend, &Attempt::first()).await?;
    let voids = unknown.finding() == Finding::Void;
    let only_looks_up = unknown.finding() == Finding::NotFound;
    report.judge(Rule::AnswersForUnknown, voids || only_looks_up, &[&unknown]);
    if report.allows_races() {
        check_lookup(backend, &paid, &unknown, report).await?;
    }
    if voids {
        check_void(backend, &unknown, report).await?;
        for again in [paid.attempt.clone(), paid.attempt.next()] {
            let again = backend.pay(&again).await?;
            report.judge(Rule::OneRow, again.finding() == Finding::Conflict, &[&paid, &again]);
        }
    } else if only_looks_up && !report.breaks(Rule::ReplaysResponse) {
        report.note(format!(
            "{backend} is lookup only: it never voids. An operator must settle each attempt that it does not find. \
             Do not rely on this check for backend_deduplicates."
        ));
    }
    Ok(Subject { backend, voids, payment_time: paid.ended - paid.sent })
}

/// Nothing can be learned from a sample that the backend does not take.
async fn pay_sample(backend: &Backend<'_>) -> Result<Exchange> {
    let paid = backend.pay(&Attempt::first()).await?;
    if !paid.has_run() && paid.finding() != Finding::OtherResult {
        bail!(
            "{backend} did not run the sample payment. Check its URL, headers and body, and put {{key}} wherever a value \
             must be new each time.\n\n{}",
            Transcript::new(&[&paid])
        );
    }
    Ok(paid)
}

/// Two hosts or users may have one key, and an edge may ask about a finished payment without its key.
async fn check_lookup(
    backend: &Backend<'_>,
    paid: &Exchange,
    unknown: &Exchange,
    report: &mut Report,
) -> Result<()> {
    let namesake = Attempt { key: paid.attempt.key.clone(), ..Attempt::first() };
    let settled = settle_patiently(backend, &namesake).await?;
    report.judge(Rule::GoesByPayment, settled.finding() == unknown.finding(), &[paid, &settled]);
    let keyless = Attempt { key: paid.attempt.payment.clone(), ..paid.attempt.clone() };
    let settled = settle_patiently(backend, &keyless).await?;
    report.judge(Rule::GoesByPayment, settled.replays(paid), &[paid, &settled]);
    Ok(())
}

async fn check_void(backend: &Backend<'_>, void: &Exchange, report: &mut Report) -> Result<()> {
    let again = settle_patiently(backend, &void.attempt).await?;
    report.judge(Rule::AnswersForUnknown, again.finding() == Finding::Void, &[void, &again]);
    let late = backend.pay(&void.attempt).await?;
    report.judge(Rule::VoidBarsAttempt, late.finding() == Finding::Conflict, &[void, &late]);
    if !late.has_run() {
        let retry = backend.pay(&void.attempt.next()).await?;
        report.judge(Rule::VoidSparesPayment, retry.has_run(), &[void, &retry]);
    }
    Ok(())
}

/// `other` must know of what `one` has run and voided.
async fn check_sharing(one: &Subject<'_>, other: &Subject<'_>, report: &mut Report) -> Result<()> {
    let paid = pay_sample(one.backend).await?;
    let settled = settle_patiently(other.backend, &paid.attempt).await?;
    report.judge(Rule::SharesTable, settled.replays(&paid), &[&paid, &settled]);
    if one.voids {
        let void = settle_patiently(one.backend, &Attempt::first()).await?;
        let late = other.backend.pay(&void.attempt).await?;
        report.judge(Rule::SharesTable, late.finding() == Finding::Conflict, &[&void, &late]);
    }
    Ok(())
}
