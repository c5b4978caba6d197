//! Reads a payment's response to its end, whatever the client does, and passes on one that is long as it comes.
//!
//! A head alone proves nothing, since a backend may send it before it commits. So an ordinary response is held
//! back whole. Of a long one only the end is, and what its client has no room for waits in the spool.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Response};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use larkwire_runtime::{Body, Error, ErrorKind, Outcome, semantics};
use larkwire_server::Hold;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::document::{Document, MAX_INSPECTED_BYTES};
use super::grpc;
use super::marks::Marks;
use super::stored::MAX_STORED_BYTES;
use super::turns::Lane;
use crate::backend::Ending;
use crate::buffer::Buffer;
use crate::coding;
use crate::config::RouteSettings;
use crate::headers;
use crate::progress::Progress;
use crate::refusal::{Answer, Refusal};
use crate::spool::{Share, Tape};

/// A body of unknown length that is still growing this long after its head is a stream, whatever its type.
const STREAM_AGE: Duration = Duration::from_secs(1);
/// The same for one with a length, whose client would otherwise give up waiting for its head.
const SLOW_AGE: Duration = Duration::from_secs(10);
/// How long what looks like a stream has to turn out whole after all.
const GRACE: Duration = Duration::from_millis(50);
const STREAM_TYPES: [&str; 7] =
    ["event-stream", "grpc", "json-seq", "jsonl", "ndjson", "stream+json", "x-mixed-replace"];
/// How large a buffer is kept for a response that is too long to be stored.
const PASSING_BYTES: usize = 16 * 1024;

/// The way back to the client.
pub(super) struct Reply {
    client: Client,
    /// How much of the data that is held the client has been given.
    sent: usize,
    share: Share,
    _held: Option<Hold>,
    /// Nobody reads it before its end, so it cannot wait for room.
    is_withheld: bool,
}

enum Client {
    Waiting(oneshot::Sender<Answer>),
    Streaming(Box<Outlet>),
    Gone { since: Instant },
}

/// A body whose head has left. It breaks unless it is given its `end`.
struct Outlet {
    /// What has come since the client was last given a part.
    backlog: Tape,
    parts: mpsc::Sender<Body>,
    end: oneshot::Sender<[Body; 2]>,
    progress: Progress,
}

/// A response that has come to a clean end. Nothing else settles a key.
pub(super) struct Ended {
    pub(super) response: Response<Buffer>,
    /// Otherwise the body was too long to keep, and only what the client still lacks is left.
    pub(super) is_all: bool,
    pub(super) grpc: grpc::Status,
    /// Those of its trailers, if it is of gRPC.
    marks: Marks,
    /// Its gRPC status, or the lack of one, came after a head that had told of no error.
    is_decided_late: bool,
}

impl Ended {
    /// The marks that speak for how it ended. Those `in_head` were sent before a late gRPC status, which a library or a
    /// proxy may have written. So they vouch for such a status only if it `is_trusted`.
    pub(super) fn marks(&self, in_head: Marks, is_trusted: impl Fn(grpc::Status) -> bool) -> Marks {
        if self.is_decided_late && !is_trusted(self.grpc) { self.marks } else { in_head.and(self.marks) }
    }

    pub(super) fn ending(&self) -> larkwire_ledger::Ending {
        let grpc_status = match self.grpc {
            grpc::Status::Code(code) => Some(code.into()),
            grpc::Status::Unread | grpc::Status::NotGrpc => None,
        };
        larkwire_ledger::Ending { status: self.response.status().as_u16(), grpc_status }
    }
}

impl Reply {
    pub(super) fn new(client: oneshot::Sender<Answer>, share: Share) -> Self {
        Self { client: Client::Waiting(client), sent: 0, share, _held: None, is_withheld: false }
    }

    /// For a response that is given to its client only once all of it has been read.
    pub(super) fn withheld(client: oneshot::Sender<Answer>, share: Share) -> Self {
        Self { is_withheld: true, ..Self::new(client, share) }
    }

    /// Whether the client has been left behind, or has left.
    pub(super) fn is_lost(&self) -> bool {
        matches!(self.client, Client::Gone { .. })
    }

    /// Reads `response` to its end. The body itself fails if the backend stalls. `lane` is awaited only if it is needed.
    pub(super) async fn collect(
        &mut self,
        response: Response<Body>,
        ending: Ending,
        rules: &RouteSettings,
        lane: impl Future<Output = Lane>,
    ) -> Result<Ended, Refusal> {
        let (head, mut body) = response.into_parts();
        let head = Response::from_parts(head, ());
        let length = headers::content_length(head.headers()).or(body.size_hint().exact());
        let (began, age_limit) = (Instant::now(), if length.is_some() { SLOW_AGE } else { STREAM_AGE });
        let mut flows_at = (length.is_none() && has_type(&head, &STREAM_TYPES)).then_some(began + GRACE);
        // Where a call's error may be asked about or tried again, its head waits for a message, so that it can be replaced.
        let may_be_replaced = rules.payments.settle_path.is_some() || rules.payments.backend_deduplicates;
        let mut awaits_a_message = flows_at.is_some() && may_be_replaced && grpc::has_status(&head);
        if awaits_a_message {
            flows_at = Some(began + SLOW_AGE);
        }
        let (mut data, mut trailers, mut total) = (Vec::new(), None, 0);
        let is_unframed = ending == Ending::ByClose;
        let is_json = has_type(&head, &["/json", "+json"]) && !has_type(&head, &STREAM_TYPES);
        let framing = grpc::Framing::of(head.headers());
        let mut json = (is_unframed && is_json).then(|| Box::new(Document::new(self.share.clone())));
        let codings = coding::applied(head.headers());
        let mut last_frame = grpc::LastFrame::of(head.headers());
        // The connection cuts a download that stalls, and alone can tell that from a slow link. It waits long for a stream.
        let patience = match semantics::is_stream(head.headers()) {
            true => *rules.body_timeout,
            false => (*rules.stream_timeout).max(*rules.body_timeout),
        };
        loop {
            let due = if self.is_waiting() { flows_at } else { None };
            let frame = tokio::select! {
                biased;
                () = self.hand_over(), if self.has_backlog() => continue,
                frame = body.frame() => Some(frame),
                () = sleep_until(due.unwrap_or(began)), if due.is_some() => None,
            };
            match frame {
                None => self.begin_stream(&head),
                Some(None) => break,
                Some(Some(Ok(frame))) => match frame.into_data() {
                    Ok(piece) => {
                        if std::mem::take(&mut awaits_a_message) {
                            flows_at = Some(Instant::now() + GRACE);
                        }
                        total += piece.len();
                        data.extend_from_slice(&piece);
                        json.take_if(|_| total > MAX_INSPECTED_BYTES);
                        if let Some(json) = &mut json {
                            Box::pin(json.push(piece.clone())).await;
                        }
                        if codings.is_empty() {
                            last_frame.iter_mut().for_each(|last| last.follow(&piece));
                        }
                    }
                    Err(frame) => trailers = frame.into_trailers().ok(),
                },
                Some(Some(Err(error))) if error.kind() == ErrorKind::Timeout => {
                    return Err(Refusal::BACKEND_TIMEOUT);
                }
                Some(Some(Err(_))) => return Err(Refusal::BACKEND_FAILED),
            }
            let held = data.capacity()
                + json.as_ref().map_or(0, |json| json.held_bytes())
                + last_frame.as_ref().map_or(0, grpc::LastFrame::held_bytes);
            self._held = self.share.count(held);
            if total > MAX_STORED_BYTES {
                self.begin_stream(&head);
            } else if began.elapsed() > age_limit {
                flows_at.get_or_insert(Instant::now() + GRACE);
            }
            // With a length, the last byte is the end.
            let held_back = usize::from(length == Some(total as u64));
            self.pass_on(&data[..data.len().saturating_sub(held_back)], patience).await;
            if total > MAX_STORED_BYTES {
                data.drain(..std::mem::take(&mut self.sent));
                data.shrink_to(PASSING_BYTES);
            }
            // Some streams have no end.
            if let Client::Gone { since } = self.client
                && since.elapsed() > (*rules.stream_timeout).max(*rules.body_timeout)
            {
                return Err(Refusal::BACKEND_TIMEOUT);
            }
        }
        let is_all = total <= MAX_STORED_BYTES;
        // A server's own refusal, such as Node's 400 or 431, is a head that announces no content.
        let is_bare_refusal =
            head.status().is_client_error() && total == 0 && !head.headers().contains_key(CONTENT_TYPE);
        let status = grpc::Status::in_fields(head.headers(), trailers.as_ref());
        let mut in_body = HeaderMap::new();
        if is_unframed && !is_bare_refusal {
            let json = json.ok_or(Refusal::UNFRAMED)?;
            if !Box::pin(json.proves_whole(codings, lane.await)).await {
                return Err(Refusal::UNFRAMED);
            }
        } else if let (None, Some(mut last)) = (&status, last_frame) {
            let fields = head.headers().clone();
            if !grpc::is_coded(&fields) {
                in_body = last.fields(&fields);
            } else if codings.is_empty() {
                in_body = lane.await.run(move || last.fields(&fields)).await.unwrap_or_default();
            } else if is_all {
                // A decoder for each response that passes would take more memory than the budget has.
                let coded = Bytes::copy_from_slice(&data);
                let read = move || {
                    last.follow(&coding::decode(&codings, coded, MAX_INSPECTED_BYTES).unwrap_or_default());
                    last.fields(&fields)
                };
                in_body = lane.await.run(read).await.unwrap_or_default();
            }
        }
        let status = status.or_else(|| grpc::Status::in_fields(&in_body, None));
        let grpc =
            status.unwrap_or(if framing.is_some() { grpc::Status::Unread } else { grpc::Status::NotGrpc });
        let marks = trailers.as_mut().map(Marks::take).unwrap_or_default().and(Marks::take(&mut in_body));
        let is_trailers_only = head.headers().contains_key(grpc::STATUS)
            && trailers.as_ref().is_none_or(|trailers| !trailers.contains_key(grpc::STATUS));
        let is_decided_late =
            grpc != grpc::Status::NotGrpc && head.status().is_success() && !is_trailers_only;
        let marks = if grpc == grpc::Status::NotGrpc { Marks::default() } else { marks };
        trailers.take_if(|trailers| trailers.is_empty());
        Ok(Ended {
            response: head.map(|()| Buffer::whole(data, trailers)),
            is_all,
            grpc,
            marks,
            is_decided_late,
        })
    }

    /// Whether nothing has left yet.
    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.client, Client::Waiting(_))
    }

    /// Whether nothing has left yet, and the client is still there.
    pub(super) fn is_awaited(&self) -> bool {
        matches!(&self.client, Client::Waiting(client) if !client.is_closed())
    }

    /// Gives the client an answer that is not the one which was collected. Any start of that one breaks off.
    pub(super) fn replace(self, answer: Answer) {
        match self.client {
            Client::Waiting(client) => drop(client.send(answer)),
            Client::Streaming(_) | Client::Gone { .. } => self.finish(Err(Refusal::IN_DOUBT)),
        }
    }

    /// Gives the client the answer, or what it still lacks of it.
    pub(super) fn finish(self, answer: Result<Response<Buffer>, Refusal>) {
        match (self.client, answer) {
            (Client::Waiting(client), answer) => drop(client.send(answer.map(|it| it.map(Body::from)))),
            (Client::Streaming(mut outlet), Ok(response)) => {
                let mut rest = response.into_body();
                rest.data.drain(..self.sent);
                let _ = outlet.end.send([outlet.backlog.take().into_body(None), rest.into()]);
            }
            (Client::Streaming(mut outlet), Err(_)) => {
                let _ = outlet.end.send([outlet.backlog.take().into_body(None), broken()]);
            }
            (Client::Gone { .. }, _) => {}
        }
    }

    /// Only a full spool makes it wait for the client, which is left behind if it then takes nothing for `limit`.
    async fn pass_on(&mut self, data: &[u8], limit: Duration) {
        if self.is_waiting() || self.sent >= data.len() {
            return;
        }
        let unsent = &data[std::mem::replace(&mut self.sent, data.len())..];
        if let Client::Streaming(outlet) = &mut self.client
            && outlet.backlog.push(Bytes::copy_from_slice(unsent)).await.is_err()
            && (self.is_withheld || outlet.progress.clone().timeout(limit, self.hand_over()).await.is_none())
        {
            self.client = Client::Gone { since: Instant::now() };
        }
    }

    fn has_backlog(&self) -> bool {
        matches!(&self.client, Client::Streaming(outlet) if outlet.backlog.len() > 0)
    }

    /// Gives the client the backlog, once it has begun to take the part before. Cancelling this loses nothing.
    async fn hand_over(&mut self) {
        let Client::Streaming(outlet) = &mut self.client else { return };
        let handed =
            outlet.parts.reserve().await.map(|place| place.send(outlet.backlog.take().into_body(None)));
        if handed.is_err() {
            self.client = Client::Gone { since: Instant::now() };
        }
    }

    fn begin_stream(&mut self, head: &Response<()>) {
        if !self.is_waiting() {
            return;
        }
        let (parts, mut receiver) = mpsc::channel(1);
        let (end, ending) = oneshot::channel();
        let last = stream::once(ending)
            .flat_map(|last| stream::iter(last.unwrap_or_else(|_| [Body::empty(), broken()])));
        let frames = stream::poll_fn(move |cx| receiver.poll_recv(cx)).chain(last).flat_map(BodyStream::new);
        let (body, progress) = Progress::of(Body::new(StreamBody::new(frames)));
        let outlet = Outlet { backlog: Tape::backlog(self.share.clone()), parts, end, progress };
        if let Client::Waiting(client) =
            std::mem::replace(&mut self.client, Client::Streaming(Box::new(outlet)))
        {
            let _ = client.send(Ok(head.clone().map(|()| body)));
        }
    }
}

fn has_type(head: &Response<()>, names: &[&str]) -> bool {
    let kind = head.headers().get(CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
    kind.map(str::to_ascii_lowercase).is_some_and(|kind| names.iter().any(|name| kind.contains(name)))
}

fn broken() -> Body {
    let error =
        Error::new(Outcome::OutcomeUnknown, ErrorKind::Body, "the response broke off or was not stored");
    Body::new(StreamBody::new(stream::iter([Err::<Frame<Bytes>, _>(error)])))
}
