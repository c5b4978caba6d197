//! Map tiles through the edges' caches, and writes to them.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::header::{CACHE_CONTROL, ETAG, IF_NONE_MATCH};
use http::{Request, Response, StatusCode};
use larkwire::Body;

use super::{perhaps_cancelled, url};
use crate::draw::{self, pick};
use crate::world::call::{Answer, Call, Ending, Visit, number};
use crate::world::edge::MOST_SKEW;
use crate::world::phone::App;
use crate::world::world;
use crate::{kernel, story};

const TILES: usize = 80;
const VERSION: &str = "x-version";

#[derive(Default)]
pub(super) struct Records(RefCell<BTreeMap<Rc<str>, Tile>>);

struct Tile {
    version: usize,
    image: Bytes,
    sharing: Sharing,
    /// The writes that apps have seen succeed: by which edge, the version that each made, and when it ended.
    edits: Vec<(usize, usize, Duration)>,
}

#[derive(Clone, Copy)]
enum Sharing {
    Private,
    Public { fresh_seconds: u64, stale_seconds: u64 },
}

/// A screenful.
pub(super) async fn load(app: App) {
    join_all((0..draw::size(30)).map(|_| load_one(app.clone(), any_tile()))).await;
}

async fn load_one(app: App, tile: usize) {
    let app = &app;
    let (subject, url) = names(tile);
    let _open = world().open(&subject);
    let call = Call::new(app, &subject, Request::get(url), Bytes::new(), serve);
    let Some(Ending::Answered(answer)) = perhaps_cancelled(&subject, call.make(app)).await else { return };
    let is_shared = answer.call.id != call.id;
    let Some(version) = number(answer.response.headers(), VERSION) else {
        return check!(subject, !is_shared, "call {} has got the error of another", call.id);
    };
    if world().settings.checks_users {
        call.check_token();
    }
    if !is_shared {
        return;
    }
    story::count("a tile comes from a cache");
    with_tile(&subject, |tile| {
        let Sharing::Public { fresh_seconds, stale_seconds } = tile.sharing else {
            story::fail(&subject, format_args!("call {} has got a private response of another", call.id))
        };
        let age = call.began.saturating_sub(answer.made);
        let is_in_date = age <= Duration::from_secs(fresh_seconds + stale_seconds + 1) + MOST_SKEW;
        check!(subject, is_in_date, "call {} has got a response that was {age:?} old", call.id);
        for &(edge, edited, at) in &tile.edits {
            let is_outdated = edge == answer.edge && version < edited && at <= call.began;
            check!(
                subject,
                !is_outdated,
                "call {} has got version {version} from edge-{edge}, which had written {edited}",
                call.id
            );
        }
    });
}

/// Writes a tile, and reads it meanwhile and afterwards.
pub(super) async fn edit(app: App) {
    let tile = any_tile();
    let (subject, url) = names(tile);
    let _open = world().open(&subject);
    let version = Rc::new(OnceCell::new());
    let made = version.clone();
    let serve = move |visit| serve_edit(visit, made.clone());
    let call = Call::new(&app, &subject, Request::put(url), draw::bytes(draw::size(4000)), serve);
    let meanwhile = async {
        loop {
            tokio::time::sleep(draw::up_to(2000)).await;
            tokio::task::spawn_local(load_one(app.clone(), tile));
        }
    };
    let ending = tokio::select! {
        ending = perhaps_cancelled(&subject, call.make(&app)) => ending,
        never = meanwhile => never,
    };
    if let Some(Ending::Answered(answer)) = ending
        && answer.is_success()
    {
        let version = *version.get().expect("a success ends only once it has been saved");
        check!(
            subject,
            answer.call.id == call.id,
            "call {} is a write, and has got the answer of another",
            call.id
        );
        with_tile(&subject, |tile| tile.edits.push((answer.edge, version, kernel::elapsed())));
    }
    load_one(app, tile).await;
}

async fn serve(visit: Visit) -> Response<Body> {
    visit.call.run();
    let (version, image, sharing) =
        with_tile(&visit.call.subject, |tile| (tile.version, tile.image.clone(), tile.sharing));
    let control = match sharing {
        Sharing::Private => "private, max-age=60".into(),
        Sharing::Public { fresh_seconds, stale_seconds } => format!(
            "public, max-age={fresh_seconds}, stale-while-revalidate={stale_seconds}, stale-if-error={stale_seconds}"
        ),
    };
    // What it has read may be outdated by the time that it answers.
    tokio::time::sleep(draw::spell(400)).await;
    let tag = format!("\"{version}\"");
    let head = Response::builder().header(CACHE_CONTROL, control).header(ETAG, &tag).header(VERSION, version);
    let answer = Answer::new(&visit, head, image);
    if visit.headers.get(IF_NONE_MATCH).is_some_and(|known| known == &tag) {
        let mut unchanged = answer.response.clone().map(|_| Body::empty());
        *unchanged.status_mut() = StatusCode::NOT_MODIFIED;
        return unchanged;
    }
    visit.send(&answer)
}

async fn serve_edit(visit: Visit, version: Rc<OnceCell<usize>>) -> Response<Body> {
    let save = move |answer: &Answer| {
        with_tile(&answer.call.subject, |tile| {
            tile.version += 1;
            tile.image = answer.call.request.body().clone();
            _ = version.set(tile.version);
        });
    };
    visit.act(draw::spell(10_000), save).await
}

/// A few are far busier than the rest.
fn any_tile() -> usize {
    draw::size(TILES)
}

/// Its subject and its URL.
fn names(tile: usize) -> (Rc<str>, String) {
    (format!("tile {tile}").into(), url(format_args!("/tiles/{tile}.png")))
}

fn with_tile<T>(subject: &Rc<str>, work: impl FnOnce(&mut Tile) -> T) -> T {
    let public = || Sharing::Public { fresh_seconds: pick(&[2, 10, 3600]), stale_seconds: pick(&[0, 0, 10]) };
    let new = || Tile {
        version: 0,
        image: draw::bytes(draw::size(30_000)),
        sharing: if draw::one_in(8) { Sharing::Private } else { public() },
        edits: Vec::new(),
    };
    work(world().records.tiles.0.borrow_mut().entry(subject.clone()).or_insert_with(new))
}
