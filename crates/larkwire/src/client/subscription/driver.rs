//! The task that gives a subscription's follower its streams and its clock.

use std::future::pending;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body::Frame;
use http_body_util::BodyExt;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::follower::{Ending, Follower, Miss};
use super::opening::{Answer, Ask, Template, Unauthorized};
use super::parser::{MAX_EVENT_BYTES, TooLong};
use super::{Event, StreamState};
use crate::client::link::Link;
use crate::client::route::Route;
use crate::{Body, Error, ErrorKind, Outcome};

pub(super) struct Driver {
    follower: Follower,
    template: Arc<Template>,
    stream: Option<Stream>,
    /// It has a task of its own, so that an app which is slow to read holds up no other request.
    opening: Option<AbortOnDropHandle<Answer>>,
    unauthorized: Option<Unauthorized>,
    has_worked: bool,
    events: mpsc::Sender<Event>,
    state: watch::Sender<StreamState>,
}

struct Stream {
    body: Body,
    link: Arc<Link>,
    route: Arc<Route>,
    is_left: bool,
}

enum News {
    Read(Option<Result<Frame<Bytes>, Error>>),
    Left,
    Answer(Answer),
    Due,
}

/// How a subscription ends.
type Flow = ControlFlow<Result<(), Error>>;

impl Driver {
    pub(super) fn new(
        template: Template,
        last_id: String,
        events: mpsc::Sender<Event>,
        state: watch::Sender<StreamState>,
    ) -> Self {
        Self {
            follower: Follower::new(now(), last_id, rand::random()),
            template: Arc::new(template),
            stream: None,
            opening: None,
            unauthorized: None,
            has_worked: false,
            events,
            state,
        }
    }

    pub(super) async fn run(mut self) -> Result<(), Error> {
        loop {
            if let ControlFlow::Break(end) = self.step().await {
                return end;
            }
        }
    }

    async fn step(&mut self) -> Flow {
        match self.news().await {
            News::Read(Some(Ok(frame))) => self.give(&frame.into_data().unwrap_or_default()).await?,
            News::Read(Some(Err(error))) => self.on_ended(Some(error)),
            News::Read(None) => self.on_ended(None),
            News::Left => self.follower.on_left(now()),
            News::Answer(answer) => self.on_answer(answer)?,
            News::Due => {
                let last_id = self.follower.ask(now()).to_owned();
                let ask =
                    Ask { last_id, unauthorized: self.unauthorized.take(), has_worked: self.has_worked };
                self.opening = Some(AbortOnDropHandle::new(tokio::spawn(self.template.clone().open(ask))));
            }
        }
        ControlFlow::Continue(())
    }

    /// What has arrived on the old stream comes before the new one's head, since a backend may not send it again. A
    /// request that is due comes before both, and so replaces one that is no longer wanted.
    async fn news(&mut self) -> News {
        let Self { follower, stream, opening, .. } = self;
        let due = async {
            let Some(due) = follower.poll_timeout() else { return pending().await };
            if due > now() {
                sleep_until(due.into()).await;
            }
        };
        let of_stream = async {
            let Some(Stream { body, link, route, is_left }) = stream else { return pending().await };
            tokio::select! {
                biased;
                () = route.moves_from(link), if !*is_left => {
                    *is_left = true;
                    News::Left
                }
                frame = body.frame(), if follower.takes_input() => News::Read(frame),
                else => pending().await,
            }
        };
        let answer = async {
            let Some(task) = opening else { return pending().await };
            let answer = task.await.unwrap_or_else(|error| Answer::Missed(Miss::Lasting, stopped(error)));
            *opening = None;
            answer
        };
        tokio::select! {
            biased;
            () = due => News::Due,
            news = of_stream => news,
            answer = answer => News::Answer(answer),
        }
    }

    async fn give(&mut self, mut input: &[u8]) -> Flow {
        loop {
            match self.follower.read(&mut input) {
                Ok(Some(event)) => {
                    if self.events.send(event).await.is_err() {
                        return ControlFlow::Break(Ok(()));
                    }
                }
                Ok(None) => return ControlFlow::Continue(()),
                Err(TooLong) => {
                    let cause = format!("an event is longer than {} MiB", MAX_EVENT_BYTES >> 20);
                    return ControlFlow::Break(Err(Error::new(
                        Outcome::OutcomeUnknown,
                        ErrorKind::TooLarge,
                        cause,
                    )));
                }
            }
        }
    }

    fn on_ended(&mut self, error: Option<Error>) {
        let Stream { link, is_left, .. } = self.stream.take().expect("only an open stream ends");
        let ending = match error {
            _ if is_left || !link.takes_requests() => Ending::Left,
            Some(_) => Ending::Broken,
            None => Ending::Finished,
        };
        tracing::debug!(?ending, ?error, "a subscription's stream has ended");
        self.follower.on_ended(now(), ending);
        self.state.send_replace(StreamState::Opening(error));
    }

    fn on_answer(&mut self, answer: Answer) -> Flow {
        let (miss, error) = match answer {
            Answer::Opened { body, link, route } => {
                self.follower.on_opened();
                self.has_worked = true;
                self.state.send_replace(StreamState::Open(link.target.address));
                // A new limit moves the time at which the link's answer is overdue.
                let link = Arc::new(link);
                let watched = Arc::downgrade(&link);
                self.template
                    .max_silence()
                    .follow(move |_| watched.upgrade().inspect(|it| it.report_change()).is_some());
                self.stream = Some(Stream { body, link, route, is_left: false });
                return ControlFlow::Continue(());
            }
            Answer::NoContent => return ControlFlow::Break(Ok(())),
            Answer::Unauthorized(refused) => {
                (Miss::Passing(Duration::ZERO), self.unauthorized.insert(refused).error.clone())
            }
            Answer::Missed(miss, error) => (miss, error),
        };
        tracing::debug!(?miss, %error, "a subscription's stream has not opened");
        if !self.follower.on_missed(now(), miss) {
            return ControlFlow::Break(Err(error));
        }
        if self.stream.is_none() {
            self.state.send_replace(StreamState::Opening(Some(error)));
        }
        ControlFlow::Continue(())
    }
}

/// For a task that has panicked, or whose runtime has ended.
pub(super) fn stopped(cause: tokio::task::JoinError) -> Error {
    Error::new(
        Outcome::OutcomeUnknown,
        ErrorKind::ConnectionLost,
        format!("the subscription has stopped: {cause}"),
    )
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}
