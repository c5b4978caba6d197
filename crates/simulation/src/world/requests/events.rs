//! A stream of events, which the app opens again from the last event that it has, whenever the stream ends.

use std::rc::Rc;

use bytes::{Buf, Bytes, BytesMut};
use http::{Request, Response};
use http_body_util::BodyExt;
use larkwire::Body;
use tokio::time::sleep;

use super::url;
use crate::world::call::{Answer, Call, Visit, trickle};
use crate::world::phone::App;
use crate::world::world;
use crate::{draw, story};

const EVENT_STREAM: &str = "text/event-stream";

pub(super) async fn follow(app: App) {
    let subject = world().new_subject("stream");
    let _open = world().open(&subject);
    let event = |id| Bytes::from(format!("id: {id}\ndata: {}\n\n", draw::text(draw::size(2000))));
    let events: Rc<[Bytes]> = (0..draw::size(40)).map(event).collect();
    let mut seen = 0;
    while seen < events.len() {
        let mut request = Request::get(url("/offers")).header("accept", EVENT_STREAM);
        if seen > 0 {
            request = request.header("last-event-id", seen - 1);
        }
        let rest = events[seen..].to_vec();
        let call = Call::new(&app, &subject, request, Bytes::new(), move |visit| serve(visit, rest.clone()));
        if let Ok((answer, body)) = call.begin(app.client.send(call.to_send()).await)
            && answer.is_success()
        {
            seen += read(&call, &answer, body, &events[seen..]).await;
        }
        sleep(draw::up_to(2000)).await;
    }
}

/// Gives the number of whole events. All that comes must be the next of `expected`.
async fn read(call: &Call, answer: &Answer, mut body: Body, expected: &[Bytes]) -> usize {
    let mut unread = BytesMut::new();
    let mut count = 0;
    while let Some(frame) = body.frame().await {
        match frame {
            Ok(frame) => unread.extend(frame.into_data()),
            Err(error) => {
                call.fail(&error);
                return count;
            }
        }
        while let Some(next) = expected.get(count).filter(|next| unread.starts_with(next)) {
            unread.advance(next.len());
            count += 1;
        }
        let is_next = unread.is_empty() || expected.get(count).is_some_and(|next| next.starts_with(&unread));
        check!(call.subject, is_next, "call {} has got {unread:?} after {count} events", call.id);
    }
    note!(call.subject, "call {} ends cleanly, after {count} events of {}", call.id, expected.len());
    // An edge that leaves ends its streams between two events.
    let may_be_moved = world().edges[answer.edge].has_been_left.get() && unread.is_empty();
    check!(
        call.subject,
        count == expected.len() || may_be_moved,
        "call {} has been cut, and has ended cleanly",
        call.id
    );
    story::count("stream ends with an answer");
    count
}

async fn serve(visit: Visit, events: Vec<Bytes>) -> Response<Body> {
    visit.call.run();
    let answer = Answer::new(&visit, Response::builder().header("content-type", EVENT_STREAM), Bytes::new());
    answer.response.clone().map(|_| trickle(events.into_iter().map(Ok), 4000))
}
