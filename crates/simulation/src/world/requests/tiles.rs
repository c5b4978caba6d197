//! Map tiles through the edges' caches, and writes to them.

use std::cell::RefCell;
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
use crate::world::net::Node;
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
    edits: Vec<(Node, usize, Duration)>,
}

#[derive(Clone, Copy)]
enum Sharing {
    Private,
    Public { fresh_seconds: u64, stale_seconds: u64 },
}

/// A screenful.
pub(super) async fn load(app: App) {
    join_all((0..draw::size(30)).map(|_| load_one(&app))).await;
}

async fn load_one(app: &App) {
    let (subject, url) = any_tile();
    let _open = world().open(&subject);
    let call = Call::new(app, &subject, Request::get(url), Bytes::new(), serve);
    let Some(Ending::Answered(answer)) = perhaps_cancelled(&subject, call.make(app)).await else { return };
    let is_shared = answer.call.id != call.id;
    let Some(version) = number(answer.response.headers(), VERSION) else {
        return check!(subject, !is_shared, "call {} has got the error of another", call.id);
    };
    if world().settings.checks_users {
        let is_valid = call.began < call.login.expires_at + MOST_SKEW + Duration::from_secs(1);
        check!(subject, is_valid, "call {} was served under a token that had expired", call.id);
    }
    if !is_shared {
        return;
    }
    story::count("a tile comes from a cache");
    with_tile(&subject, |tile| {
        let Sharing::Public { fresh_seconds, stale_seconds } = tile.sharing else {
            story::fail(&subject, format_args!("call {} has got a private response of another", call.id))
        };
        // A call that joins a fetch under way takes its response, however long ago the backend made that.
        let age = call.began.saturating_sub(answer.made);
        let is_joined = answer.call.began + Duration::from_secs(75) > call.began;
        let is_in_date = age <= Duration::from_secs(fresh_seconds + stale_seconds + 1) + MOST_SKEW;
        check!(subject, is_in_date || is_joined, "call {} has got a response that was {age:?} old", call.id);
        for &(edge, edited, at) in &tile.edits {
            let is_outdated = edge == answer.edge && version < edited && at <= call.began;
            check!(
                subject,
                !is_outdated,
                "call {} has got version {version} from {edge}, which had written {edited}",
                call.id
            );
        }
    });
}

/// Writes a tile, and reads it again.
pub(super) async fn edit(app: App) {
    let (subject, url) = any_tile();
    let _open = world().open(&subject);
    let call = Call::new(&app, &subject, Request::put(url), draw::bytes(draw::size(4000)), serve_edit);
    if let Ending::Answered(answer) = call.make(&app).await
        && let Some(version) = number(answer.response.headers(), VERSION)
    {
        check!(
            subject,
            answer.call.id == call.id,
            "call {} is a write, and has got the answer of another",
            call.id
        );
        with_tile(&subject, |tile| tile.edits.push((answer.edge, version, kernel::elapsed())));
    }
    load_one(&app).await;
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

async fn serve_edit(visit: Visit) -> Response<Body> {
    tokio::time::sleep(draw::spell(2000)).await;
    visit.call.run();
    let version = with_tile(&visit.call.subject, |tile| {
        tile.version += 1;
        tile.image = visit.call.request.body().clone();
        tile.version
    });
    visit.answer(Response::builder().header(VERSION, version), Bytes::new())
}

/// A few are far busier than the rest.
fn any_tile() -> (Rc<str>, String) {
    let tile = draw::size(TILES);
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
