//! Map tiles through the edges' caches, writes to them, and purges.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::header::{
    ACCEPT_ENCODING, ACCEPT_LANGUAGE, CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH, VARY,
};
use http::{Request, Response, StatusCode};
use larkwire::payment::Verdict;
use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};

use super::{codings, perhaps_cancelled, url};
use crate::draw::{self, one_in, pick};
use crate::world::caching::{SERVED_BY, Terms};
use crate::world::call::{Answer, Call, Ending, Visit, number};
use crate::world::edge::MOST_SKEW;
use crate::world::net::Node;
use crate::world::net::datagrams::{CELLULAR, Way};
use crate::world::phone::App;
use crate::world::settings::SHARED_HOST;
use crate::world::{CALM_AT, is_stormy, purges, world};
use crate::{kernel, story};

const TILES: usize = 80;
const VERSION: &str = "x-version";

#[derive(Default)]
pub(super) struct Records(RefCell<BTreeMap<Rc<str>, Tile>>);

struct Tile {
    version: usize,
    image: Bytes,
    sharing: Sharing,
    /// Whether each language has a response of its own.
    varies: bool,
    /// The writes and the purges at one edge that were seen to succeed: by which edge, the version that each made, and when it ended.
    edits: Vec<(usize, usize, Duration)>,
    /// The number of each line of the purge list that covers it, and its version by then.
    purges: Vec<(usize, usize)>,
}

#[derive(Clone, Copy)]
enum Sharing {
    Private,
    /// It has a `max-age` of an hour, and no more.
    Unmarked,
    Public {
        fresh_seconds: u64,
        stale_seconds: u64,
    },
}

/// A screenful.
pub(super) async fn load(app: App) {
    let world = world();
    if world.settings.caching.is_shared && !world.settings.is_gentle && one_in(4) {
        let screen = Vec::from_iter((0..30).map(|_| draw::below(TILES)));
        let edge = draw::below(world.edges.len());
        let cut = draw::up_to(10_000);
        if one_in(3) && kernel::elapsed() + cut < CALM_AT {
            note!(
                story::WORLD,
                "edge-{edge} reaches the backends only through its neighbours, for {cut:.3?}"
            );
            for backend in 0..world.backends.len() {
                world.cuts.add_both_ways(Node::Edge(edge), Some(Node::Backend(backend)), cut);
            }
        }
        return load_at(&app, edge, screen).await;
    }
    join_all((0..draw::size(30)).map(|_| load_one(app.clone(), any_tile()))).await;
}

/// Gives the edge that has served it.
async fn load_one(app: App, tile: usize) -> Option<usize> {
    load_over(&app, None, tile).await
}

/// With a `connection` there is one attempt, at one edge.
async fn load_over(app: &App, connection: Option<&Connection>, tile: usize) -> Option<usize> {
    let (subject, url) = names(tile);
    let _open = world().open(&subject);
    let accepted = pick(codings::ACCEPTED);
    let call = Call::new(
        app,
        &subject,
        Request::get(url).header(ACCEPT_ENCODING, accepted).header(ACCEPT_LANGUAGE, pick(&["en", "pt"])),
        Bytes::new(),
        serve,
    );
    let mut edge = None;
    let make = async {
        let mut result = match connection {
            Some(connection) => connection.send(call.to_send()).await,
            None => app.client.send(call.to_send()).await,
        };
        if let Ok(response) = result {
            edge = number(response.headers(), SERVED_BY);
            if response.headers().get("cache-status").is_some_and(|it| it.as_bytes().ends_with(b"neighbour"))
            {
                story::count("a tile comes from a neighbour");
            }
            result = codings::undo(&subject, accepted, response).await;
        }
        call.end(result).await
    };
    match perhaps_cancelled(&subject, make).await? {
        Ending::Answered(answer) => check_tile(&call, &answer, edge.expect("the route sets it")),
        Ending::Refused(_, Verdict::Unavailable) if connection.is_some() => {
            call.disown();
            return None;
        }
        _ => return None,
    }
    edge
}

/// Loads `tiles` at once from one edge, as soon as that serves.
async fn load_at(app: &App, edge: usize, tiles: impl IntoIterator<Item = usize>) {
    let mut options =
        ConnectOptions::new(ClientTls::from_pem(world().keys.roots().as_bytes()).expect("it is one"));
    options.network = Arc::new(Way { phone: app.phone.index, radio: CELLULAR });
    while !world().edges[edge].is_at_rest() && is_stormy() {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    if let Ok(connection) = Connection::connect(Node::Edge(edge).address(), SHARED_HOST, &options).await {
        join_all(tiles.into_iter().map(|tile| load_over(app, Some(&connection), tile))).await;
    }
}

fn check_tile(call: &Call, answer: &Answer, served_by: usize) {
    let subject = &call.subject;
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
    with_tile(subject, |tile| {
        let seconds = match tile.sharing {
            Sharing::Public { fresh_seconds, stale_seconds } => fresh_seconds + stale_seconds,
            Sharing::Unmarked if world().settings.caching.terms == Terms::Public => 3600,
            Sharing::Unmarked | Sharing::Private => {
                story::fail(subject, format_args!("call {} has got a private response of another", call.id))
            }
        };
        let [own, others] = [call, &answer.call].map(|call| &call.request.headers()[ACCEPT_LANGUAGE]);
        check!(
            subject,
            !tile.varies || own == others,
            "call {} has got the tile in another's language",
            call.id
        );
        let age = call.began.saturating_sub(answer.made);
        let is_in_date = age <= Duration::from_secs(seconds + 1) + MOST_SKEW;
        check!(subject, is_in_date, "call {} has got a response that was {age:?} old", call.id);
        for &(edge, edited, at) in &tile.edits {
            let is_outdated = edge == served_by && version < edited && at <= call.began;
            check!(
                subject,
                !is_outdated,
                "call {} has got version {version} from edge-{edge}, which had written or purged it for {edited}",
                call.id
            );
        }
        for &(number, redrawn) in &tile.purges {
            let known_since = world().edges[served_by].purge_list.has_since(number);
            let is_purged =
                version < redrawn && known_since.is_some_and(|at| at + purges::TAKES <= call.began);
            check!(
                subject,
                !is_purged,
                "call {} has got version {version} from edge-{served_by}, which has had purge {number} since {known_since:?}",
                call.id
            );
        }
    });
}

/// The origin changes a tile by itself and has it purged, often while the edge that has just served it is paused.
pub(super) async fn redraw(app: App) {
    let world = world();
    let tile = any_tile();
    let (subject, _) = names(tile);
    let _open = world.open(&subject);
    let Some(edge) = load_one(app.clone(), tile).await else { return };
    if !world.settings.caching.lists_purges || one_in(3) {
        return redraw_for_one_edge(app, tile, edge).await;
    }
    let pause = purges::TAKES + draw::up_to(700);
    if !world.settings.is_gentle && kernel::elapsed() + pause < CALM_AT && one_in(4) {
        note!(subject, "edge-{edge} is paused for {pause:.3?}");
        world.edges[edge].machine.processes().iter().for_each(|process| process.pause(pause));
    }
    let prefix = if one_in(8) { "/tiles".into() } else { format!("/tiles/{tile}.png") };
    let number = world.purge_list.add(prefix);
    let version = draw_anew(&subject);
    with_tile(&subject, |tile| tile.purges.push((number, version)));
    if one_in(3) {
        world.purge_list.add("/fonts".into());
    }
    for wait in [draw::up_to(1500), draw::up_to(1500), purges::TAKES + Duration::from_millis(10)] {
        let app = app.clone();
        let open = world.open(&subject);
        tokio::task::spawn_local(async move {
            tokio::time::sleep(wait).await;
            load_one(app, tile).await;
            drop(open);
        });
    }
}

/// The same with a purge at one edge, which is often killed next. Its neighbours still have the old tile.
async fn redraw_for_one_edge(app: App, tile: usize, edge: usize) {
    let (subject, _) = names(tile);
    let version = draw_anew(&subject);
    if purges::purge_at(edge, &format!("/tiles/{tile}.png")).await {
        note!(subject, "edge-{edge} has purged it");
        story::count("an edge confirms a purge");
        with_tile(&subject, |tile| tile.edits.push((edge, version, kernel::elapsed())));
    }
    if !world().settings.is_gentle && is_stormy() && one_in(8) {
        note!(subject, "edge-{edge} is killed");
        world().edges[edge].machine.processes().iter().for_each(|process| process.kill());
        let screen = Vec::from_iter((0..draw::size(30)).map(|_| draw::below(TILES)));
        load_at(&app, edge, [tile].into_iter().chain(screen)).await;
    }
    load_one(app, tile).await;
}

/// Gives its new version.
fn draw_anew(subject: &Rc<str>) -> usize {
    with_tile(subject, |tile| {
        tile.version += 1;
        tile.image = image();
        note!(subject, "is redrawn as version {}", tile.version);
        tile.version
    })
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
    let (version, image, sharing, varies) =
        with_tile(&visit.call.subject, |tile| (tile.version, tile.image.clone(), tile.sharing, tile.varies));
    let control = match sharing {
        Sharing::Private => "private, max-age=60".into(),
        Sharing::Unmarked => "max-age=3600".into(),
        Sharing::Public { fresh_seconds, stale_seconds } => format!(
            "public, max-age={fresh_seconds}, stale-while-revalidate={stale_seconds}, stale-if-error={stale_seconds}"
        ),
    };
    // What it has read may be outdated by the time that it answers.
    tokio::time::sleep(draw::spell(400)).await;
    let tag = format!("\"{version}\"");
    let head = Response::builder().header(CACHE_CONTROL, control).header(ETAG, &tag).header(VERSION, version);
    let head = if varies { head.header(VARY, ACCEPT_LANGUAGE) } else { head };
    let answer = Answer::new(&visit, head.header(CONTENT_TYPE, "application/x-protobuf"), image);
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
    let has_token = world().settings.caching.terms == Terms::Public;
    let query = if has_token { format!("?token={}", draw::text(20)) } else { String::new() };
    (format!("tile {tile}").into(), url(format_args!("/tiles/{tile}.png{query}")))
}

/// Most can be compressed.
fn image() -> Bytes {
    let length = draw::size(30_000);
    if one_in(3) { draw::bytes(length) } else { draw::text(length).into() }
}

fn with_tile<T>(subject: &Rc<str>, work: impl FnOnce(&mut Tile) -> T) -> T {
    let public = || Sharing::Public { fresh_seconds: pick(&[2, 10, 3600]), stale_seconds: pick(&[0, 0, 10]) };
    let new = || Tile {
        version: 0,
        image: image(),
        sharing: if one_in(5) { pick(&[Sharing::Private, Sharing::Unmarked]) } else { public() },
        varies: one_in(4),
        edits: Vec::new(),
        purges: Vec::new(),
    };
    work(world().records.tiles.0.borrow_mut().entry(subject.clone()).or_insert_with(new))
}
