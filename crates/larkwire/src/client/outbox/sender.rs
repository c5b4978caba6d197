//! Carries out the rules, on one entry after another.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::{HeaderMap, Request, Response, StatusCode};
use tokio::sync::Mutex;

use super::format::{Entry, Latin1, Stage, Unreadable};
use super::rules::{Call, Heard, Next, Plan, plan};
use super::store::{Store, Turn};
use super::{Expires, Fate, MAX_BODY_BYTES, Outbox, OutboxError, Report};
use crate::client::call::payments;
use crate::client::{HandleUnused, timeouts};
use crate::payment::{Handle, Verdict};
use crate::{Body, Client, Error, ErrorKind, Outcome, Timeouts};

/// How much of a refusal's body is kept.
const REFUSAL_BYTES: usize = 64 << 10;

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

/// How a call has ended.
enum Ending {
    Result(Response<Bytes>),
    /// With the body of the edge's answer, if there was one.
    Failure {
        heard: Heard,
        body: Bytes,
        error: Error,
    },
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
        let mut entry = match self.on_disk(move |store, _| store.read(&wanted)).await? {
            None => return Ok(None),
            Some(Ok(entry)) => entry,
            Some(Err(Unreadable::Later(format))) => return Err(OutboxError::TooNew { id, format }),
            Some(Err(Unreadable::Damaged(cause))) => {
                let reason = format!("{} is damaged: {cause}", self.outbox.0.path(&id).display());
                return Ok(Some(Report { id, request: None, fate: Fate::Damaged { reason } }));
            }
        };
        let fate = self.bring_to_its_end(&mut entry).await?;
        Ok(fate.map(|fate| Report { id, request: Some(entry.request), fate }))
    }

    async fn bring_to_its_end(&self, entry: &mut Entry) -> Result<Option<Fate>, OutboxError> {
        loop {
            let stage = match plan(&entry.stage, time_left(entry).is_zero()) {
                Plan::Report => return Ok(Some(stored_fate(&entry.stage))),
                Plan::GiveUp => return Ok(Some(unknown(entry, "its server keeps no ledger"))),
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
        let sent = match call {
            Call::First => {
                self.end_by_expiry(&mut request, entry);
                let handle = match self.client.prepare(&mut request).await {
                    Ok(handle) => handle,
                    // Nothing has left, and nothing that it says is about this entry.
                    Err(error) => {
                        return Ok(Some(failure(Heard::Nothing, error.with_outcome(Outcome::NotProcessed))));
                    }
                };
                if !self.store(entry, Stage::Sent(handle)).await? {
                    return Ok(None);
                }
                self.end_by_expiry(&mut request, entry);
                self.client.send(request).await
            }
            Call::Resume => {
                self.end_by_expiry(&mut request, entry);
                self.client.resume(handle_of(entry), request).await
            }
            Call::Ask => self.client.send(payments::status_query(handle_of(entry), request)).await,
        };
        Ok(Some(match sent {
            Ok(response) => read(response, call).await,
            Err(error) => {
                let verdict = error.refusal().and_then(|(headers, _)| Verdict::from_headers(headers));
                let heard = verdict
                    .zip(error.status())
                    .map_or(Heard::Nothing, |(verdict, status)| Heard::Verdict(verdict, status));
                failure(heard, error)
            }
        }))
    }

    /// A call that waits in a tunnel must not leave after its entry has expired.
    fn end_by_expiry(&self, request: &mut Request<Bytes>, entry: &Entry) {
        let usual = Timeouts { head: timeouts::ORDINARY, body_stall: timeouts::ORDINARY };
        let usual = self.client.routes.context().timeouts.unwrap_or(usual);
        request.extensions_mut().insert(Timeouts { head: usual.head.min(time_left(entry)), ..usual });
    }

    /// Returns whether the entry is still there.
    async fn store(&self, entry: &mut Entry, stage: Stage) -> Result<bool, OutboxError> {
        if entry.stage == stage {
            return Ok(true);
        }
        entry.stage = stage;
        let entry = entry.clone();
        self.on_disk(move |store, _| store.replace(&entry)).await
    }

    /// The work holds the turn, since it can outlive this sender. It begins only once the last has ended.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store, &mut Turn) -> T + Send + 'static,
    ) -> T {
        let mut turn = self.turn.clone().lock_owned().await;
        self.outbox.on_disk(move |store| work(store, &mut turn)).await
    }
}

async fn read(response: Response<Body>, call: Call) -> Ending {
    let (head, body) = response.into_parts();
    let status = head.status;
    match Verdict::from_headers(&head.headers) {
        // A proxy may have answered a question, which no backend does.
        None if call == Call::Ask => {
            let cause = format!("its status was asked for, and the answer was {status}");
            failure(
                Heard::Nothing,
                Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, cause).with_status(status),
            )
        }
        None | Some(Verdict::Replayed) => match body.bytes(MAX_BODY_BYTES).await {
            Ok(body) => Ending::Result(Response::from_parts(head, body)),
            Err(error) if error.kind() == ErrorKind::TooLarge => {
                let error = if status.is_success() { error } else { error.with_status(status) };
                failure(Heard::Verdict(Verdict::Completed, status), error)
            }
            Err(error) => failure(Heard::Nothing, error.with_outcome(Outcome::OutcomeUnknown)),
        },
        Some(verdict) => {
            let is_unused = head.extensions.get::<HandleUnused>().is_some();
            let outcome = if is_unused { Outcome::NotProcessed } else { Outcome::OutcomeUnknown };
            let body = body.bytes(REFUSAL_BYTES).await.unwrap_or_default();
            let cause = match verdict {
                Verdict::Absent => {
                    "it has expired; it had not run when the edge was asked, but an attempt has left".into()
                }
                _ => format!("the edge answered {status}, with the verdict `{}`", verdict.as_str()),
            };
            let error = Error::new(outcome, ErrorKind::Rejected, cause).with_status(status);
            Ending::Failure { heard: Heard::Verdict(verdict, status), body, error }
        }
    }
}

fn failure(heard: Heard, error: Error) -> Ending {
    let body = error.refusal().map(|(_, body)| body.clone()).unwrap_or_default();
    Ending::Failure { heard, body, error }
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
    Fate::Unknown { reason: reason.to_string(), handle: handle_of(entry).clone() }
}

fn stuck(entry: &Entry, cause: Error) -> OutboxError {
    OutboxError::Stuck { id: entry.id.clone(), cause: Box::new(cause) }
}

impl fmt::Debug for Sender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sender").field("outbox", &self.outbox).finish_non_exhaustive()
    }
}
