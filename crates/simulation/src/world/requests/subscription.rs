//! A subscription to a mailbox. The app must get each offer once and in order, and each note that has no ID.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{HeaderMap, Request, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::client::{FreshHeaders, Subscription};
use larkwire::{Body, MaxSilence};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::url;
use crate::draw::{self, below, one_in, pick, spell};
use crate::world::call::{Answer, Call, Visit, number};
use crate::world::phone::App;
use crate::world::{is_stormy, world};
use crate::{kernel, story};

struct Offer {
    /// When it enters the mailbox.
    at: Duration,
    data: String,
    /// An event with no ID comes just before it.
    has_note: bool,
}

pub(super) async fn subscribe(app: App) {
    let subject = world().new_subject("subscription");
    let _open = world().open(&subject);
    let mut at = kernel::elapsed();
    let longest_gap = pick(&[100, 2000, 8000]);
    let offers: Rc<[Offer]> = (0..draw::size(20))
        .map(|_| {
            at += spell(longest_gap);
            Offer { at, data: draw::text(draw::size(3000)), has_note: one_in(4) }
        })
        .collect();

    let begins_now = one_in(2);

    // Each stream is a call of its own, which the fresh headers name.
    let (asks, mut asked) = mpsc::unbounded_channel::<oneshot::Sender<HeaderMap>>();
    let mut request = Request::get(url("/offers")).body(()).expect("the request is valid");
    request.extensions_mut().insert(MaxSilence::new(Duration::from_millis(pick(&[300, 3000, 3000, 60_000]))));
    request.extensions_mut().insert(FreshHeaders::new(move |_| {
        let (reply, headers) = oneshot::channel();
        _ = asks.send(reply);
        async { Ok(headers.await?) }
    }));
    let give_headers = async {
        while let Some(reply) = asked.recv().await {
            let offers = offers.clone();
            let serve = move |visit| serve(visit, offers.clone(), begins_now);
            let call = Call::new(&app, &subject, Request::get(url("/offers")), Bytes::new(), serve);
            if !(one_in(10) && is_stormy()) {
                _ = reply.send(call.request.headers().clone());
            }
        }
    };
    tokio::join!(read(&subject, app.client.subscribe(request), &offers, begins_now), give_headers);
}

async fn read(subject: &str, mut subscription: Subscription, offers: &[Offer], mut may_skip: bool) {
    let mut given = 0;
    let mut last_note = None;
    while let Some(event) = subscription.next().await {
        let event = event.unwrap_or_else(|error| story::fail(subject, format_args!("it has ended: {error}")));
        note!(subject, "the app gets {} with the ID {:?}", event.event, event.id);
        if event.event == "note" {
            last_note = Some(event.data);
            continue;
        }
        if std::mem::take(&mut may_skip) {
            given = event.id.parse().expect("an offer's ID is a number");
        }
        let has_had_note = last_note.take() == Some(given.to_string());
        let is_next =
            event.id == given.to_string() && offers.get(given).is_some_and(|it| it.data == event.data);
        check!(subject, is_next, "the app has got offer {:?} in place of {given}", event.id);
        check!(subject, has_had_note || !offers[given].has_note, "the note before offer {given} was dropped");
        given += 1;
        if one_in(20) && is_stormy() {
            sleep(spell(10_000)).await;
        }
        if one_in(10) {
            subscription.max_silence().set(Duration::from_secs(pick(&[3, 60])));
        }
    }
    check!(
        subject,
        given == offers.len() || may_skip,
        "it has ended after {given} offers of {}",
        offers.len()
    );
    story::count("subscription ends with all of its offers");
}

/// Some streams begin too early, and some end early, in the middle of an event.
///
/// If the mailbox `begins_now`, a stream with no ID is slow to open, and names the latest offer as its place.
async fn serve(visit: Visit, offers: Rc<[Offer]>, begins_now: bool) -> Response<Body> {
    let visit = &visit;
    visit.call.run();
    let mut next = number(&visit.headers, "last-event-id").map_or(0, |last| last + 1);
    let mut place = None;
    if begins_now && !visit.headers.contains_key("last-event-id") {
        sleep(draw::up_to(4000)).await;
        next = offers.iter().take_while(|offer| offer.at <= kernel::elapsed()).count();
        place = Some(next.checked_sub(1).map_or("none".into(), |latest| latest.to_string()));
    }
    if next == offers.len() {
        return visit.answer(Response::builder().status(204), Bytes::new());
    }
    let first = if !begins_now && one_in(5) { below(next + 1) } else { next };
    let end = pick(&["\n", "\r\n", "\r"]);
    let mut pieces =
        vec![(Duration::ZERO, Bytes::from(pick(&["", "\u{feff}", "retry: 700\n", ": hello\n"])))];
    pieces.extend(place.map(|id| (Duration::ZERO, format!("id: {id}{end}{end}").into())));
    for (id, Offer { at, data, has_note }) in offers.iter().enumerate().skip(first) {
        let note = if *has_note { format!("event: note{end}data: {id}{end}{end}") } else { String::new() };
        let mut text = Bytes::from(format!("{note}id: {id}{end}event: offer{end}data: {data}{end}{end}"));
        pieces.push((*at, text.split_to(below(text.len()))));
        if one_in(15) {
            break;
        }
        pieces.push((*at, text));
    }
    let frames = stream::iter(pieces).then(async |(at, piece)| {
        sleep(at.saturating_sub(kernel::elapsed())).await;
        Ok::<_, std::io::Error>(Frame::data(piece))
    });
    let answer =
        Answer::new(visit, Response::builder().header("content-type", "text/event-stream"), Bytes::new());
    answer.response.clone().map(|_| Body::new(StreamBody::new(frames)))
}
