//! Carries out the rules, on one entry after another.

use std::collections::VecDeque;
use std::fmt;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::{HeaderMap, Request, Response, StatusCode};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::ending::Ending;
use super::format::{Entry, Latin1, Stage, Unreadable};
use super::rules::{Call, Heard, Next, Plan, plan};
use super::store::{Found, Store, Turn};
use super::{Expires, Fate, Outbox, OutboxError, Report, admission};
use crate::client::call::{LeaveBefore, payments};
use crate::client::{SentHandle, timeouts};
use crate::deadline::{SUSPENSION, after};
use crate::payment::{self, Handle};
use crate::{Body, Client, Error, ErrorKind, Outcome, Timeouts};

/// How often the device's clock is read while an entry that can expire is being sent.
const CLOCK_POLL: Duration = Duration::from_millis(100);

/// Sends one account's entries, one at a time. While it lives, nothing else does. See [`Outbox::send`].
pub struct Sender {
    outbox: Outbox,
    turn: Arc<Mutex<Turn>>,
    client: Client,
    headers: HeaderMap,
    /// Those of the last listing that are yet to be tried.
    ids: VecDeque<String>,
    /// The entry whose report the app has.
    reported: Option<Reported>,
}

#[derive(Clone)]
enum Reported {
    Ended(String),
    Damaged(String),
}

impl Sender {
    pub(super) fn new(outbox: Outbox, turn: Turn, client: Client, headers: HeaderMap) -> Self {
        Self { outbox, turn: Arc::new(turn.into()), client, headers, ids: VecDeque::new(), reported: None }
    }

    /// Brings the first entry to its end, and gives `None` once there is none.
    ///
    /// An entry is deleted only at the next call, so if the app is killed before that, its report comes again. After an
    /// error, or if the future is dropped, the next call tries the same entry.
    pub async fn next(&mut self) -> Result<Option<Report>, OutboxError> {
        match self.reported.clone() {
            Some(Reported::Ended(id)) => self.on_disk(move |store, _| store.delete(&id)).await?,
            Some(Reported::Damaged(id)) => self.on_disk(move |store, _| store.set_aside(&id)).await?,
            None => {}
        }
        self.reported = None;
        // They are put back only with a report. After anything else the folder is synced and listed again.
        let mut ids = std::mem::take(&mut self.ids);
        loop {
            if ids.is_empty() {
                ids = self.on_disk(Store::list_to_send).await?.into();
            }
            let Some(id) = ids.pop_front() else { return Ok(None) };
            if let Some(report) = self.report_on(id).await? {
                let id = report.id.clone();
                self.reported = Some(match report.fate {
                    Fate::Damaged { .. } => Reported::Damaged(id),
                    _ => Reported::Ended(id),
                });
                self.ids = ids;
                return Ok(Some(report));
            }
        }
    }

    /// Gives `None` if the app has removed the entry.
    async fn report_on(&self, id: String) -> Result<Option<Report>, OutboxError> {
        let wanted = id.clone();
        let Found { mut entry, is_copy } = match self.on_disk(move |store, _| store.read(&wanted)).await? {
            None => return Ok(None),
            Some(Ok(found)) => found,
            Some(Err(Unreadable::Later(format))) => return Err(OutboxError::TooNew { id, format }),
            Some(Err(Unreadable::Damaged(cause))) => {
                let reason = format!("{} is damaged: {cause}", self.outbox.0.path(&id).display());
                return Ok(Some(Report { id, request: None, fate: Fate::Damaged { reason } }));
            }
        };
        let fate = self.bring_to_its_end(&mut entry, is_copy).await?;
        Ok(fate.map(|fate| Report { id, request: Some(entry.request), fate }))
    }

    async fn bring_to_its_end(&self, entry: &mut Entry, is_copy: bool) -> Result<Option<Fate>, OutboxError> {
        let mut follow_up = None;
        loop {
            let usual = plan(&entry.stage, is_copy, time_left(entry).is_zero());
            let stage = match follow_up.take().unwrap_or(usual) {
                Plan::Report => return Ok(Some(stored_fate(&entry.stage))),
                Plan::GiveUp => return Ok(Some(unknown(entry, "its server keeps no ledger"))),
                Plan::Disown => {
                    let reason = "it is a copy, as from a backup, and the original may have been sent".into();
                    return Ok(Some(Fate::Unknown { reason, handle: None }));
                }
                Plan::Expire => Stage::Expired,
                Plan::Call(call) => {
                    let Some(ending) = self.call(call, entry).await? else { return Ok(None) };
                    let (heard, body, error) = match ending {
                        Ending::Result(response) => return Ok(Some(Fate::Answered(response))),
                        Ending::Failure { heard, body, error } => (heard, body, error),
                    };
                    match call.judge(heard, error.outcome() == Outcome::NotProcessed) {
                        Next::Completed => {
                            let status = error.status().filter(|status| *status != StatusCode::GONE);
                            return Ok(Some(Fate::Completed { status }));
                        }
                        Next::Unknown => return Ok(Some(unknown(entry, error.cause()))),
                        Next::Check => {
                            follow_up = Some(Plan::Call(Call::Check));
                            continue;
                        }
                        Next::Keep => return Err(stuck(entry, error.with_outcome(Outcome::OutcomeUnknown))),
                        Next::StartAfresh if time_left(entry).is_zero() => Stage::Expired,
                        Next::StartAfresh => {
                            self.store(entry, Stage::Unsent).await?;
                            return Err(stuck(entry, error));
                        }
                        Next::Refused => {
                            let status = error.status().expect("a refusal has a status").as_u16();
                            Stage::Refused { status, body: Latin1(body) }
                        }
                    }
                }
            };
            if !self.store(entry, stage).await? {
                return Ok(None);
            }
        }
    }

    /// Gives `None` if the app has removed the entry before it could leave.
    async fn call(&self, call: Call, entry: &mut Entry) -> Result<Option<Ending>, OutboxError> {
        let mut request = entry.request.clone();
        request.headers_mut().extend(self.headers.clone());
        if let (Some(account), true) = (&entry.account, entry.names_account) {
            request.headers_mut().insert(payment::ACCOUNT, payment::account_tag(account));
        }
        let left = SentHandle::default();
        request.extensions_mut().insert(left.clone());
        let sent = match call {
            Call::First => {
                self.end_by_expiry(&mut request, entry);
                let handle = match self.client.prepare(&mut request).await {
                    Ok(handle) => handle,
                    // Nothing has left, and nothing that it says is about this entry.
                    Err(error) => {
                        let error = error.with_outcome(Outcome::NotProcessed);
                        return Ok(Some(failure_of(entry, error, |it| Ending::failure(Heard::Nothing, it))));
                    }
                };
                if !self.store(entry, Stage::Sent(handle.for_sole_keeper())).await? {
                    return Ok(None);
                }
                self.end_by_expiry(&mut request, entry);
                unless_slept_through(entry, &left, self.client.send(request)).await
            }
            Call::Resume => {
                self.end_by_expiry(&mut request, entry);
                unless_slept_through(entry, &left, self.client.resume(handle_of(entry), request)).await
            }
            Call::Ask | Call::Check => {
                self.client.send(payments::status_query(handle_of(entry), request)).await
            }
        };
        Ok(Some(match sent {
            Ok(response) => Ending::of_response(response, call).await,
            Err(error) => failure_of(entry, error, Ending::of_error),
        }))
    }

    /// A call that waits in a tunnel must not leave after its entry has expired.
    fn end_by_expiry(&self, request: &mut Request<Bytes>, entry: &Entry) {
        let usual = Timeouts { head: timeouts::ORDINARY, body_stall: timeouts::ORDINARY };
        let usual = self.client.routes.context().timeouts.unwrap_or(usual);
        request.extensions_mut().insert(Timeouts { head: usual.head.min(time_left(entry)), ..usual });
        if let Some(Expires(time)) = entry.request.extensions().get() {
            request.extensions_mut().insert(LeaveBefore(*time));
        }
    }

    /// Returns whether the entry is still there.
    async fn store(&self, entry: &mut Entry, stage: Stage) -> Result<bool, OutboxError> {
        if entry.stage == stage {
            return Ok(true);
        }
        entry.stage = stage;
        let entry = entry.clone();
        self.on_disk(move |store, _| store.replace(entry)).await
    }

    /// The work holds the turn, since it can outlive this sender. It begins only once the last has ended.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store, &mut Turn) -> Result<T, OutboxError> + Send + 'static,
    ) -> Result<T, OutboxError> {
        let mut turn = self.turn.clone().lock_owned().await;
        self.outbox.0.locked(move |store| work(store, &mut turn)).await
    }
}

/// Format 1 took entries that the client will not send. Any other `error` ends as `otherwise` says.
fn failure_of(entry: &Entry, error: Error, otherwise: impl FnOnce(Error) -> Ending) -> Ending {
    let is_clients = matches!(error.kind(), ErrorKind::TooLarge | ErrorKind::InvalidRequest);
    match admission::check_head(&entry.request) {
        Err(cause) if is_clients => {
            let error = error.with_status(StatusCode::BAD_REQUEST);
            Ending::Failure { heard: Heard::Unsendable, body: cause.into(), error }
        }
        _ => otherwise(error),
    }
}

/// Waits for a call that may send the entry. One that the device has slept through is given up, if anything has left.
async fn unless_slept_through(
    entry: &Entry,
    sent: &SentHandle,
    call: impl Future<Output = Result<Response<Body>, Error>>,
) -> Result<Response<Body>, Error> {
    let mut call = pin!(call);
    tokio::select! {
        biased;
        () = sleep_past_expiry(entry) => {}
        ended = &mut call => return ended,
    }
    if sent.get().is_none() {
        return call.await;
    }
    Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, "it has expired while the device slept"))
}

/// Ends if the device sleeps through the entry's expiry. Its timers stand still meanwhile, so on waking they would go on
/// sending an attempt that had left into a tunnel.
async fn sleep_past_expiry(entry: &Entry) {
    let left = time_left(entry);
    if left != Duration::MAX {
        let due = after(Instant::now(), left);
        while Instant::now() + SUSPENSION < due {
            if time_left(entry).is_zero() {
                return;
            }
            sleep(CLOCK_POLL).await;
        }
    }
    std::future::pending().await
}

fn time_left(entry: &Entry) -> Duration {
    let Some(Expires(at)) = entry.request.extensions().get() else { return Duration::MAX };
    at.duration_since(SystemTime::now()).unwrap_or_default()
}

fn handle_of(entry: &Entry) -> &Handle {
    let Stage::Sent(handle) = &entry.stage else {
        unreachable!("only an entry that has been sent is in doubt")
    };
    handle
}

fn stored_fate(stage: &Stage) -> Fate {
    match stage {
        Stage::Refused { status, body: Latin1(body) } => {
            let status = StatusCode::from_u16(*status).expect("it was checked when it was read");
            Fate::Refused { status, body: body.clone() }
        }
        Stage::Expired => Fate::Expired,
        Stage::Unsent | Stage::Sent(_) => unreachable!("it has not ended"),
    }
}

fn unknown(entry: &Entry, reason: impl ToString) -> Fate {
    Fate::Unknown { reason: reason.to_string(), handle: Some(handle_of(entry).clone()) }
}

fn stuck(entry: &Entry, cause: Error) -> OutboxError {
    OutboxError::Stuck { id: entry.id.clone(), cause: Box::new(cause) }
}

impl fmt::Debug for Sender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sender").field("outbox", &self.outbox).finish_non_exhaustive()
    }
}
