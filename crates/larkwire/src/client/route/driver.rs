//! The task that gives a route's navigator its sockets and its clock.

use std::collections::BTreeMap;
use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use dns_lookup::LookupError;
use futures_util::future::{AbortHandle, BoxFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::ask::ask;
use super::measure::measure;
use super::prober::Prober;
use super::state::{Job, Shared};
use crate::client::NotAnEdge;
use crate::client::host::{Host, is_wrong_name};
use crate::client::link::Link;
use crate::client::navigator::{DialFailure, Event, LinkId, LookupFailure, Measurement, Transport};
use crate::directory::Excerpt;
use crate::{Error, ErrorKind, Outcome};

pub(super) struct Driver {
    shared: Arc<Shared>,
    prober: Prober,
    work: FuturesUnordered<BoxFuture<'static, Option<Done>>>,
    /// Ends the work on each link.
    cancels: BTreeMap<LinkId, AbortHandle>,
}

enum Done {
    Reached(LinkId),
    Dialled(LinkId, Transport, Result<Link, Error>),
    LookedUp(Host, Result<Vec<SocketAddr>, LookupError>),
    Measured(LinkId, Measurement),
    Answered(LinkId, Option<Excerpt>),
}

impl Driver {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        let prober = Prober::new(&shared.context.quic);
        Self { shared, prober, work: FuturesUnordered::new(), cancels: BTreeMap::new() }
    }

    /// Runs until the route has been dropped, and its last request has ended.
    pub(super) async fn run(mut self) {
        let shared = self.shared.clone();
        loop {
            let mut changes = FuturesUnordered::new();
            let (jobs, timeout, awaits_echoes) = {
                let mut state = shared.state.lock();
                shared.take_turn(&mut state);
                if state.has_ended && state.links.is_empty() {
                    return;
                }
                for (id, link) in &state.links {
                    let (seen, awaits_answer) = state.navigator.awaits(*id);
                    changes.push(link.clone().changes_from(seen, awaits_answer));
                }
                (
                    std::mem::take(&mut state.jobs),
                    state.navigator.poll_timeout(),
                    state.navigator.awaits_echoes(),
                )
            };
            jobs.into_iter().for_each(|job| self.start(job));
            if !awaits_echoes {
                self.prober.close();
            }
            tokio::select! {
                biased;
                Some(done) = self.work.next() => done.into_iter().for_each(|done| self.finish(done)),
                event = self.prober.hear() => self.tell(event),
                Some(()) = changes.next() => {}
                () = shared.activity.notified() => {}
                () = at(timeout) => {}
            }
        }
    }

    fn start(&mut self, job: Job) {
        let context = self.shared.context.clone();
        match job {
            Job::Dial { id, candidate, haste } => {
                let (on_reach, reached) = oneshot::channel();
                self.work
                    .push(Box::pin(reached.map(move |reached| reached.ok().map(|()| Done::Reached(id)))));
                let activity = self.shared.activity.clone();
                let shared = self.shared.clone();
                self.start_on(id, async move {
                    let transport = candidate.transport;
                    Done::Dialled(
                        id,
                        transport,
                        Link::dial(&context, candidate, haste, on_reach, activity, &shared.early_dial).await,
                    )
                });
            }
            Job::Measure { id, link, beside, direction } => {
                self.start_on(id, async move {
                    Done::Measured(id, measure(&context, &link, &beside, direction).await)
                });
            }
            Job::Ask { id, link, question } => self.work.push(Box::pin(async move {
                Some(Done::Answered(id, ask(&context, &link, question).await))
            })),
            Job::LookUp(host) => self.work.push(Box::pin(async move {
                let found = host.look_up().await;
                Some(Done::LookedUp(host, found))
            })),
            Job::Probe(edge) => self.prober.send(edge),
            Job::Cancel(id) => self.cancels.remove(&id).iter().for_each(AbortHandle::abort),
        }
    }

    fn start_on(&mut self, id: LinkId, work: impl Future<Output = Done> + Send + 'static) {
        let (work, cancel) = abortable(work);
        self.work.push(Box::pin(work.map(Result::ok)));
        self.cancels.insert(id, cancel);
    }

    fn finish(&mut self, done: Done) {
        let mut state = self.shared.state.lock();
        let event = match done {
            Done::Reached(id) => Event::Reached(id),
            Done::Dialled(id, _, Ok(link)) => {
                let vitals = link.vitals();
                state.links.insert(id, link);
                Event::Dialled(id, Ok(vitals))
            }
            Done::Dialled(id, transport, Err(error)) => {
                tracing::debug!(?transport, %error, "a dial failed");
                let failure = match error.kind() {
                    ErrorKind::Tls if transport == Transport::Tcp && error.cause().is::<NotAnEdge>() => {
                        DialFailure::NotAnEdge
                    }
                    ErrorKind::Tls => DialFailure::Untrusted,
                    ErrorKind::Connect | ErrorKind::Silent | ErrorKind::Timeout => DialFailure::Unanswered,
                    _ => DialFailure::Refused,
                };
                state.note_failure(error, Some(transport));
                Event::Dialled(id, Err(failure))
            }
            Done::LookedUp(host, Ok(found)) => Event::LookedUp(host, Ok(found)),
            Done::LookedUp(host, Err(error)) => {
                let failure =
                    if is_wrong_name(&error) { LookupFailure::WrongName } else { LookupFailure::Unanswered };
                let cause = format!("cannot look up {}: {}", host.name, io::Error::from(error));
                state.note_failure(Error::new(Outcome::NotProcessed, ErrorKind::Connect, cause), None);
                Event::LookedUp(host, Err(failure))
            }
            Done::Answered(id, answer) => Event::Answered(id, answer),
            Done::Measured(id, measured) => Event::Measured(id, measured),
        };
        state.navigator.handle_event(Instant::now().into_std(), event);
    }

    fn tell(&self, event: Event) {
        self.shared.state.lock().navigator.handle_event(Instant::now().into_std(), event);
    }
}

impl Drop for Driver {
    /// The task ends with the runtime that it started in, and a client may outlive that.
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        self.shared.tell(&mut state, Event::Ended);
        self.shared.set_offline(&mut state, false);
        state.jobs.clear();
    }
}

/// Waits until `time`, or for ever if there is none.
async fn at(time: Option<std::time::Instant>) {
    match time {
        Some(time) => sleep_until(time.into()).await,
        None => pending().await,
    }
}
