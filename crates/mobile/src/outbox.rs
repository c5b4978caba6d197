//! Payments that are stored with no network, and sent later. See docs/reference/outbox.md.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use larkwire::client::outbox::{self, Expires};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::message::header_map;
use crate::per_process::PerProcess;
use crate::{BypassProxy, Cause, Client, Head, Header, Request, RequestError, runtime};

/// One account's entries in a folder, which several accounts and processes can share. A copy of it sends nothing.
#[derive(uniffi::Object)]
pub struct Outbox {
    folder: String,
    account: Option<String>,
    /// A fork may come while a call holds its queue.
    inner: PerProcess<outbox::Outbox>,
}

/// For the bindings' own use: the source of `send`. While it lives, nothing else sends for its account.
#[derive(uniffi::Object)]
pub struct OutboxSender {
    sender: PerProcess<Arc<Mutex<Option<outbox::Sender>>>>,
    stopped: CancellationToken,
}

/// An entry that is still stored.
#[derive(uniffi::Record)]
pub struct OutboxEntry {
    /// What `enqueue` gave.
    pub id: String,
    /// There is none if the entry cannot be read.
    pub url: Option<String>,
    /// It has been sent and not refused, or it is a copy, or it cannot be read.
    pub may_have_run: bool,
}

/// An entry that has ended.
#[derive(uniffi::Record)]
pub struct OutboxReport {
    /// What `enqueue` gave.
    pub id: String,
    /// That of its request. There is none if the entry is damaged.
    pub url: Option<String>,
    /// The same.
    pub request_body: Option<Vec<u8>>,
    /// What became of it.
    pub fate: Fate,
}

/// How an entry has ended. The outbox does not send it again.
#[derive(uniffi::Enum)]
pub enum Fate {
    /// This is its result, which may be an error of the backend's.
    Answered {
        /// The status, the headers, and then any trailers, such as `grpc-status`.
        head: Head,
        /// The body.
        body: Vec<u8>,
    },
    /// It ran, but its response is not to be had.
    Completed {
        /// That of its result, if that was an error.
        status: Option<i32>,
    },
    /// It did not run, and would be refused again.
    Refused {
        /// That of the refusal.
        status: i32,
        /// Up to 64 KiB of it.
        body: Vec<u8>,
    },
    /// It did not run, and its time has passed.
    Expired,
    /// It may have run, and trying again would not tell.
    Unknown {
        /// Why.
        reason: String,
        /// The idempotency key, by which an operator can look it up. A copy that was made before the first attempt has none.
        key: Option<String>,
    },
    /// Its file is damaged, so it may or may not have run.
    Damaged {
        /// Where it was, and what is wrong with it.
        reason: String,
    },
}

/// Why the outbox could not do what it was asked. No stored entry has been lost.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum OutboxError {
    /// The request or the headers cannot be used.
    #[error("{reason}")]
    Invalid {
        /// What is wrong with them.
        reason: String,
    },
    /// Another sender is at work for this account, and takes new entries too.
    #[error("{reason}")]
    Busy {
        /// For a log.
        reason: String,
    },
    /// The disk or the outbox is full, the disk has failed, or a later release has stored the first entry.
    #[error("{reason}")]
    Storage {
        /// For a log.
        reason: String,
    },
    /// The first entry could not be brought to an end, and stays first. Send again later.
    #[error("entry {id} stays in the outbox: {reason}")]
    Stuck {
        /// The entry.
        id: String,
        /// With `Unauthorized`, send with a fresh token.
        kind: Cause,
        /// For a log.
        reason: String,
        /// That of the last refusal, if there was one.
        status: Option<i32>,
    },
    /// The app has stopped the sender.
    #[error("cancelled")]
    Cancelled,
}

#[uniffi::export]
impl Outbox {
    /// The entries of `account`, or those of none. The folder is made when it is first needed.
    #[uniffi::constructor(default(account = None))]
    pub fn new(folder: String, account: Option<String>) -> Self {
        Self { folder, account, inner: PerProcess::new() }
    }

    /// Stores a write as a payment, and gives its ID once it is on disk. No attempt begins after `expires_in_ms`.
    ///
    /// `authorization` and `cookie` are left out, and other credentials are refused: give them to `send`.
    #[uniffi::method(default(expires_in_ms = None))]
    pub async fn enqueue(
        &self,
        mut request: Request,
        expires_in_ms: Option<i64>,
    ) -> Result<String, OutboxError> {
        if request.handle.is_some() || request.latest.is_some() || request.streaming || request.gzip {
            return Err(invalid("an entry can have no `handle`, `latest`, `streaming` or `gzip`"));
        }
        if request.body_file.is_some() {
            return Err(invalid(
                "an entry can have no body file, since it keeps its own copy: give it the bytes",
            ));
        }
        let body = request.body.take().unwrap_or_default();
        let mut request = request.into_http(BypassProxy(true)).map_err(invalid)?.map(|_| body);
        if let Some(time) = expires_in_ms {
            let time = u64::try_from(time).map_err(|_| invalid("the time until it expires is negative"))?;
            if let Some(at) = SystemTime::now().checked_add(Duration::from_millis(time)) {
                request.extensions_mut().insert(Expires(at));
            }
        }
        let outbox = self.inner();
        Ok(runtime::run(async move { outbox.enqueue(request).await }).await?)
    }

    /// The entries, in their order.
    pub async fn pending(&self) -> Result<Vec<OutboxEntry>, OutboxError> {
        Ok(self.list().await?.into_iter().map(Into::into).collect())
    }

    /// Deletes an entry, and gives what it was. If that cannot have run, it never will.
    pub async fn remove(&self, id: String) -> Result<Option<OutboxEntry>, OutboxError> {
        let outbox = self.inner();
        Ok(runtime::run(async move { outbox.remove(&id).await }).await?.map(Into::into))
    }

    /// For the bindings' own use: starts what `send` reads.
    pub async fn sender(
        &self,
        client: Arc<Client>,
        headers: Vec<Header>,
    ) -> Result<OutboxSender, OutboxError> {
        let headers = header_map(headers).map_err(invalid)?;
        for entry in self.list().await? {
            if let Some(host) = entry.target.as_ref().and_then(|(_, url)| url.authority()) {
                client
                    .config
                    .bypass_proxy
                    .check(host.as_str())
                    .map_err(|error| stuck(entry.id.clone(), error, None))?;
            }
        }
        let (outbox, client) = (self.inner(), client.for_request().map_err(invalid)?);
        let sender = runtime::run(async move { outbox.send(&client, headers).await }).await?;
        Ok(OutboxSender {
            sender: PerProcess::of(Arc::new(Some(sender).into())),
            stopped: CancellationToken::new(),
        })
    }
}

impl Outbox {
    fn inner(&self) -> outbox::Outbox {
        let make = || Ok::<_, Infallible>(outbox::Outbox::new(&self.folder, self.account.as_deref()));
        let Ok(inner) = self.inner.get_or_make(make);
        inner.clone()
    }

    async fn list(&self) -> Result<Vec<outbox::Pending>, OutboxError> {
        let outbox = self.inner();
        Ok(runtime::run(async move { outbox.pending().await }).await?)
    }
}

#[uniffi::export]
impl OutboxSender {
    /// Deletes the entry of the last report, and brings the next to its end. After any failure the sender is spent.
    pub async fn next(&self) -> Result<Option<OutboxReport>, OutboxError> {
        let slot =
            self.sender.get().ok_or_else(|| invalid("the sender began before a fork: make another"))?.clone();
        let next = async move {
            let mut slot = slot.lock().await;
            let mut sender = slot.take().ok_or(OutboxError::Cancelled)?;
            let report = sender.next().await?;
            *slot = Some(sender);
            Ok(report.map(Into::into))
        };
        let next = self.stopped.clone().run_until_cancelled_owned(next);
        runtime::run(next).await.unwrap_or(Err(OutboxError::Cancelled))
    }

    /// Ends any wait, and lets another sender begin.
    pub fn stop(&self) {
        if let Some(slot) = self.sender.get() {
            self.stopped.cancel();
            _ = slot.try_lock().map(|mut slot| slot.take());
        }
    }
}

impl From<outbox::Pending> for OutboxEntry {
    fn from(entry: outbox::Pending) -> Self {
        Self {
            id: entry.id,
            url: entry.target.map(|(_, url)| url.to_string()),
            may_have_run: entry.may_have_run,
        }
    }
}

impl From<outbox::Report> for OutboxReport {
    fn from(report: outbox::Report) -> Self {
        let fate = match report.fate {
            outbox::Fate::Answered(response) => {
                Fate::Answered { head: Head::of(&response), body: response.into_body().into() }
            }
            outbox::Fate::Completed { status } => {
                Fate::Completed { status: status.map(|it| it.as_u16().into()) }
            }
            outbox::Fate::Refused { status, body } => {
                Fate::Refused { status: status.as_u16().into(), body: body.into() }
            }
            outbox::Fate::Expired => Fate::Expired,
            outbox::Fate::Unknown { reason, handle } => {
                let key = handle.map(|it| String::from_utf8_lossy(it.key().as_bytes()).into_owned());
                Fate::Unknown { reason, key }
            }
            outbox::Fate::Damaged { reason } => Fate::Damaged { reason },
        };
        let (url, request_body) =
            report.request.map(|it| (it.uri().to_string(), it.into_body().into())).unzip();
        Self { id: report.id, url, request_body, fate }
    }
}

impl From<outbox::OutboxError> for OutboxError {
    fn from(error: outbox::OutboxError) -> Self {
        let reason = error.to_string();
        match error {
            outbox::OutboxError::Invalid(_) => Self::Invalid { reason },
            outbox::OutboxError::Busy(_) => Self::Busy { reason },
            outbox::OutboxError::Stuck { id, cause } => {
                let status = cause.status().map(|status| status.as_u16().into());
                stuck(id, (*cause).into(), status)
            }
            _ => Self::Storage { reason },
        }
    }
}

fn stuck(id: String, cause: RequestError, status: Option<i32>) -> OutboxError {
    match cause {
        RequestError::NotProcessed { kind, .. } | RequestError::OutcomeUnknown { kind, .. } => {
            OutboxError::Stuck { id, kind, reason: cause.to_string(), status }
        }
        RequestError::Cancelled => OutboxError::Cancelled,
    }
}

fn invalid(reason: impl ToString) -> OutboxError {
    OutboxError::Invalid { reason: reason.to_string() }
}
