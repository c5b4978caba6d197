//! Long downloads, which go on by ranges while their files change.
//!
//! A [`Call`] checks that its body is that of the answer whose head it got, so any that joins two versions is found.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_RANGE, ETAG, IF_RANGE, RANGE};
use http::{Request, Response, StatusCode};
use larkwire::Body;
use larkwire::client::REPLAY_LIMIT;

use super::{perhaps_cancelled, url};
use crate::draw::{self, below, one_in};
use crate::story;
use crate::world::call::{Call, Ending, Visit};
use crate::world::phone::App;
use crate::world::{is_stormy, world};

const FILES: usize = 3;

#[derive(Default)]
pub(super) struct Records(RefCell<BTreeMap<Rc<str>, File>>);

#[derive(Clone)]
struct File {
    version: usize,
    bytes: Bytes,
}

pub(super) async fn download(app: App) {
    // They are heavy.
    if !one_in(3) {
        return;
    }
    let number = below(FILES);
    let subject: Rc<str> = format!("download {number}").into();
    let _open = world().open(&subject);
    let folder = if number == 0 { "tiles" } else { "files" };
    let call = Call::new(
        &app,
        &subject,
        Request::get(url(format_args!("/{folder}/{number}.zip"))),
        Bytes::new(),
        serve,
    );
    let ending = perhaps_cancelled(&subject, call.make(&app)).await;
    check!(subject, call.record().ending.is_some(), "call {} is over, and its record is open", call.id);
    if matches!(ending, Some(Ending::Answered(_))) && call.record().attempts.len() > 1 {
        story::count("a download ends whole after several attempts");
    }
}

async fn serve(mut visit: Visit) -> Response<Body> {
    visit.call.run();
    let File { version, bytes } = take_and_perhaps_change(&visit.call.subject);
    visit.is_breaking |= is_stormy() && !world().settings.is_gentle && one_in(2);
    let tag = format!("\"{version}\"");
    let head = Response::builder().header(ETAG, &tag).header(CACHE_CONTROL, "public, max-age=5");
    // A server may ignore a range, and a bad one its condition.
    let is_current = visit.headers.get(IF_RANGE).is_none_or(|known| known == &tag) || one_in(2);
    let Some(range) = visit.headers.get(RANGE).filter(|_| is_current && !one_in(5)) else {
        return visit.answer(head, bytes);
    };
    let first = range.to_str().ok().and_then(|it| it.strip_prefix("bytes=")?.strip_suffix('-')?.parse().ok());
    let Some(first) = first.filter(|first: &usize| *first < bytes.len()) else {
        story::fail(&visit.call.subject, format_args!("call {} asks for {range:?}", visit.call.id))
    };
    story::count("a backend serves the rest of a download");
    let range = format!("bytes {first}-{}/{}", bytes.len() - 1, bytes.len());
    visit.answer(head.status(StatusCode::PARTIAL_CONTENT).header(CONTENT_RANGE, range), bytes.slice(first..))
}

/// A new version differs only at its ends, so nothing but its tag tells it from the last.
fn take_and_perhaps_change(subject: &Rc<str>) -> File {
    let mut files = world().records.downloads.0.borrow_mut();
    let new = || File { version: 0, bytes: draw::bytes(REPLAY_LIMIT + 1 + below(REPLAY_LIMIT)) };
    let file = files.entry(subject.clone()).or_insert_with(new);
    let taken = file.clone();
    // A take-over must cut nothing there, and no client can finish a version that is gone.
    if !world().settings.is_gentle && one_in(3) {
        file.version += 1;
        let mark = file.version.to_be_bytes();
        file.bytes = [&mark, &file.bytes[mark.len()..file.bytes.len() - mark.len()], &mark].concat().into();
    }
    taken
}
