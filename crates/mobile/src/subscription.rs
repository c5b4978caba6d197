//! Server-sent events, for each language to wrap in its own kind of sequence.
//!
//! Rust never calls the app. It leaves news, which the app waits for and then takes, so a cancelled wait loses none.

use std::sync::{Arc, Mutex, PoisonError};

use http::HeaderMap;
use larkwire::BoxError;
use larkwire::client::{FreshHeaders, Reopening, StreamState};
use tokio::sync::{oneshot, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::message::{header_map, silence};
use crate::per_process::PerProcess;
use crate::{Client, Header, InvalidInput, Request, RequestError, runtime};

/// Events are gathered up to about this size, since each batch costs two calls across the boundary.
const BATCH_BYTES: usize = 64 * 1024;

/// One server-sent event.
#[derive(uniffi::Record)]
pub struct Event {
    /// Its own ID, or else the last one before it, or else empty. As `last-event-id`, it asks for the events after it.
    pub id: String,
    /// Its type, which is `message` if it names none.
    pub event: String,
    /// Its lines of data, joined by line feeds.
    pub data: String,
}

/// For the bindings' own use: what has happened since the last `take`.
#[derive(Default, uniffi::Record)]
pub struct SubscriptionNews {
    /// They come before all the rest.
    pub events: Vec<Event>,
    /// Why a stream has ended or has not opened.
    pub trouble: Option<String>,
    /// It takes the place of any earlier one, whose time is then up.
    pub question: Option<Arc<HeadersQuestion>>,
    /// Nothing more will come.
    pub has_ended: bool,
}

/// For the bindings' own use: the source of `subscribe`. Releasing it closes its stream.
#[derive(uniffi::Object)]
pub struct EventFeed {
    inbox: watch::Sender<Inbox>,
    task: PerProcess<AbortOnDropHandle<()>>,
}

/// For the bindings' own use: one request for fresh headers. Answer it beside the loop that takes the news, since an
/// answer may never come. A late one is ignored.
#[derive(uniffi::Object)]
pub struct HeadersQuestion {
    reopening: Reopening,
    reply: Mutex<Option<HeaderReply>>,
    inbox: watch::Sender<Inbox>,
}

type HeaderReply = oneshot::Sender<Result<HeaderMap, BoxError>>;

#[derive(Default)]
struct Inbox {
    events: Vec<Event>,
    bytes: usize,
    trouble: Option<String>,
    ask: Option<(Reopening, HeaderReply)>,
    end: Option<Result<(), RequestError>>,
}

#[uniffi::export]
impl Client {
    /// For the bindings' own use: starts what `subscribe` reads.
    pub fn event_feed(&self, request: Request, has_fresh_headers: bool) -> Result<EventFeed, RequestError> {
        if request.body_file.is_some() {
            return Err(RequestError::invalid("a subscription can have no body file: give it the bytes"));
        }
        let client = self.for_request()?;
        let mut request = request.into_http(self.config.bypass_proxy)?;
        let inbox = watch::Sender::default();
        request.extensions_mut().get_or_insert_with(|| self.max_silence.get_or_default().clone());
        if has_fresh_headers {
            request.extensions_mut().insert(ask_through(inbox.clone()));
        }
        let filled = inbox.clone();
        let task = runtime::spawn(async move { fill(&filled, client.subscribe(request)).await });
        Ok(EventFeed { inbox, task: PerProcess::of(task) })
    }

    /// How soon subscriptions notice that their edge has fallen silent, unless their request says. It is 3 s at first.
    ///
    /// Each ping wakes the radio, so lengthen it while the app is in the background.
    pub fn set_max_silence(&self, milliseconds: i64) -> Result<(), InvalidInput> {
        self.max_silence.get_or_default().set(silence(milliseconds).map_err(InvalidInput::new)?.get());
        Ok(())
    }
}

#[uniffi::export]
impl EventFeed {
    /// Waits until there is something to take.
    pub async fn until_news(&self) {
        if self.task.get().is_some() {
            runtime::for_app(async { _ = self.inbox.subscribe().wait_for(Inbox::has_news).await }).await;
        }
    }

    /// It fails only once the events before the failure have been taken.
    pub fn take(&self) -> Result<SubscriptionNews, RequestError> {
        if self.task.get().is_none() {
            return Err(RequestError::invalid("the subscription began before a fork: make another"));
        }
        let mut taken = Ok(SubscriptionNews::default());
        self.inbox.send_modify(|inbox| {
            let question = inbox.ask.take().map(|(reopening, reply)| {
                Arc::new(HeadersQuestion { reopening, reply: Some(reply).into(), inbox: self.inbox.clone() })
            });
            inbox.bytes = 0;
            taken = match &inbox.end {
                Some(Err(error)) if inbox.events.is_empty() => Err(error.clone()),
                end => Ok(SubscriptionNews {
                    events: std::mem::take(&mut inbox.events),
                    trouble: inbox.trouble.take(),
                    question,
                    has_ended: matches!(end, Some(Ok(()))),
                }),
            };
        });
        taken
    }

    /// Closes the stream, and ends any wait.
    pub fn cancel(&self) {
        if let Some(task) = self.task.get() {
            task.abort();
            self.inbox.send_modify(|inbox| {
                *inbox = Inbox { end: Some(Err(RequestError::Cancelled)), ..Inbox::default() };
            });
        }
    }
}

#[uniffi::export]
impl HeadersQuestion {
    /// Whether the last headers got 401.
    pub fn was_unauthorized(&self) -> bool {
        self.reopening.was_unauthorized
    }

    /// Headers that cannot be sent fail the subscription.
    pub fn give(&self, headers: Vec<Header>) {
        match header_map(headers) {
            Ok(headers) => self.reply(Ok(headers)),
            Err(error) => self.end(error),
        }
    }

    /// So does an answer that is no list of headers.
    pub fn give_invalid(&self, reason: String) {
        self.end(RequestError::invalid(reason));
    }

    /// The app has failed to make them. It is asked again after a pause.
    pub fn lack(&self, reason: String) {
        self.reply(Err(reason.into()));
    }
}

impl HeadersQuestion {
    fn end(&self, error: RequestError) {
        self.inbox.send_modify(|inbox| _ = inbox.end.get_or_insert(Err(error)));
    }

    fn reply(&self, headers: Result<HeaderMap, BoxError>) {
        if let Some(reply) = self.reply.lock().unwrap_or_else(PoisonError::into_inner).take() {
            _ = reply.send(headers);
        }
    }
}

impl Inbox {
    fn has_news(&self) -> bool {
        !self.events.is_empty() || self.trouble.is_some() || self.ask.is_some() || self.end.is_some()
    }
}

fn ask_through(inbox: watch::Sender<Inbox>) -> FreshHeaders {
    FreshHeaders::new(move |reopening| {
        let (reply, answer) = oneshot::channel();
        inbox.send_modify(|inbox| inbox.ask = Some((reopening, reply)));
        async move { answer.await? }
    })
}

async fn fill(inbox: &watch::Sender<Inbox>, mut subscription: larkwire::client::Subscription) {
    let mut state = subscription.state();
    let mut taken = inbox.subscribe();
    let end = loop {
        _ = taken.wait_for(|inbox| inbox.bytes < BATCH_BYTES).await;
        tokio::select! {
            biased;
            next = subscription.next() => match next {
                Some(Ok(larkwire::client::Event { id, event, data, .. })) => inbox.send_modify(|inbox| {
                    inbox.bytes += size_of::<Event>() + id.len() + event.len() + data.len();
                    inbox.events.push(Event { id, event, data });
                }),
                Some(Err(error)) => break Err(error.into()),
                None => break Ok(()),
            },
            Ok(()) = state.changed() => {
                if let StreamState::Opening(Some(error)) = &*state.borrow_and_update() {
                    inbox.send_modify(|inbox| inbox.trouble = Some(error.cause().to_string()));
                }
            }
        }
    };
    inbox.send_modify(|inbox| _ = inbox.end.get_or_insert(end));
}
