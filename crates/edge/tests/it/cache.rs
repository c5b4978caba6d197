//! What is stored, and how it is served. A response is made stale by its `age`, so no test waits for one to expire.

use larkwire::payment::Verdict::{Invalid, Unknown};
use larkwire_edge::{Config, Edge};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::json;

use crate::support::{Answer, Mock, PREAMBLE, Site, config, connect, get, one_route, request};
use crate::users::{claims, per_user, public_key, token};

pub(crate) const CACHED: &str = "cache = true";
pub(crate) const PUBLIC: &str = "cache-control: public, max-age=3600";
pub(crate) const STALE: &str = "etag: \"1\"\r\nage: 7200\r\ncache-control: public, max-age=3600";

pub(crate) fn response(status: u16, fields: &str, body: &str) -> String {
    format!("HTTP/1.1 {status} \r\n{fields}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

pub(crate) fn cache_status(answer: &Answer) -> &str {
    answer.headers["cache-status"].to_str().unwrap().strip_prefix("larkwire; ").unwrap()
}

/// An edge with one cached route, and its backend.
pub(crate) struct Rig(pub(crate) Site, pub(crate) Mock);

impl Rig {
    pub(crate) async fn start() -> Self {
        let (site, backend) = Site::with_mock(CACHED).await;
        Self(site, backend)
    }

    /// A request that must reach the backend. Returns its answer, and the head that the backend saw.
    pub(crate) async fn forward(
        &mut self,
        request: http::Request<larkwire::Body>,
        reply: &str,
    ) -> (Answer, Vec<String>) {
        let mut answer = self.0.send(request);
        let exchange = tokio::select! {
            exchange = self.1.next() => exchange,
            answer = &mut answer => panic!("the backend was not asked for {reply:?}: {answer:?}"),
        };
        let lines = exchange.lines();
        exchange.respond(reply).await;
        (answer.await.unwrap(), lines)
    }

    pub(crate) async fn miss(&mut self, target: &str, asked: &[(&str, &str)], fields: &str, body: &str) {
        let (answer, _) = self.forward(request("GET", target, asked, ()), &response(200, fields, body)).await;
        assert_eq!((answer.status, &*answer.body), (200, body));
    }

    pub(crate) fn reload(&self, rules: &str) {
        self.0.edge.reload(&config(self.0.folder.path(), &one_route(&[&self.1.url], rules))).unwrap();
    }

    /// Returns the old edge, which lasts until it is drained.
    pub(crate) async fn take_over(&mut self) -> Edge {
        take_over(&mut self.0, &one_route(&[&self.1.url], CACHED)).await
    }

    pub(crate) async fn hit(&self, target: &str, asked: &[(&str, &str)]) -> Answer {
        let answer = self.0.ask(request("GET", target, asked, ())).await;
        assert_eq!(cache_status(&answer), "hit");
        answer
    }
}

/// Returns the old edge.
pub(crate) async fn take_over(site: &mut Site, settings: &str) -> Edge {
    let address = site.edge.local_addr();
    let text = format!("{PREAMBLE}{settings}").replace("127.0.0.1:0", &address.to_string());
    let new = Edge::take_over(Config::parse(&text, site.folder.path()).unwrap(), || ()).await.unwrap();
    site.phone = connect(address, site.folder.path()).await.unwrap();
    std::mem::replace(&mut site.edge, new)
}

fn has(lines: &[String], start: &str) -> bool {
    lines.iter().any(|line| line.starts_with(start))
}

#[tokio::test]
async fn a_shareable_response_is_served_to_another_caller_with_its_fields_and_age() {
    let mut rig = Rig::start().await;
    for (path, control) in [("/a", "Public, MAX-AGE=3600"), ("/b", "s-maxage=3600")] {
        let fields = format!("cache-control: {control}\r\nlink: <a>\r\nlink: <b>\r\nage: 100");
        rig.miss(path, &[("authorization", "Bearer ann")], &fields, "tile").await;
        let hit = rig.hit(path, &[("authorization", "Bearer bob")]).await;
        assert_eq!((hit.status, &*hit.body), (200, "tile"));
        assert!(hit.headers.get_all("link").iter().eq(["<a>", "<b>"]));
        assert!(hit.headers["age"].to_str().unwrap().parse::<u32>().unwrap() >= 100);
    }
    let head = rig.0.ask(request("HEAD", "/a", &[], ())).await;
    assert_eq!((cache_status(&head), &*head.body), ("hit", ""));
    assert_eq!(head.headers["content-length"], "4");
    let text =
        rig.0.send_http1("GET /a HTTP/1.1\r\nhost: api.test\r\nconnection: close\r\n\r\n").await.unwrap();
    assert!(text.contains("larkwire; hit") && text.ends_with("\r\n\r\ntile"), "{text}");
    rig.0.metric("larkwire_cache_requests_total{outcome=\"hit\"} 4").await;
    rig.0.metric("larkwire_cache_requests_total{outcome=\"miss\"} 2").await;
}

#[tokio::test]
async fn a_response_that_is_not_plainly_for_everyone_is_never_served_again() {
    let mut rig = Rig::start().await;
    let cases = [
        "x-no: mark",
        "cache-control: max-age=3600",
        "cache-control: max-age=3600, must-revalidate",
        "expires: Fri, 01 Jan 2100 00:00:00 GMT",
        "cache-control: x=\"a, public, b\", max-age=3600",
        "cache-control: public, max-age=3600, PRIVATE",
        "cache-control: public, max-age=3600, x=\"unclosed, private",
        "cache-control: public, max-age=3600, private=\"x-user\"",
        "cache-control: public, max-age=3600, no-cache=\"x-user\"",
        "cache-control: public, max-age=3600\r\ncache-control: No-Store",
        "cache-control: public, max-age=3600\r\ncdn-cache-control: private",
        "cache-control: public, max-age=3600\r\nset-cookie: id=ann",
        "cache-control: public, max-age=3600\r\nvary: accept, *",
        "cache-control: public, max-age=3600\r\nvary: x-user authorization",
    ];
    for (number, fields) in cases.into_iter().enumerate() {
        for caller in ["ann", "bob", "cat"] {
            let reply = response(200, &format!("{fields}\r\netag: \"1\""), caller);
            let (answer, sent) = rig.forward(get(&format!("/{number}")), &reply).await;
            assert_eq!(answer.body, caller);
            assert!(!has(&sent, "if-none-match"), "{fields}");
        }
    }
}

#[tokio::test]
async fn hosts_queries_and_pools_have_responses_of_their_own_and_other_routes_have_none() {
    let mut rig = Rig::start().await;
    let targets = ["/t", "/t?", "/t?a", "/T", "https://other.test/t", "https://api.test:8443/t"];
    for target in targets {
        rig.miss(target, &[], PUBLIC, target).await;
    }
    let settings = one_route(&[&rig.1.url], CACHED) + "[[route]]\npath = '/plain'\n";
    rig.0.edge.reload(&config(rig.0.folder.path(), &settings)).unwrap();
    for target in targets {
        assert_eq!(rig.hit(target, &[]).await.body, target);
        rig.miss("/plain", &[], PUBLIC, target).await;
    }
    rig.0.edge.reload(&config(rig.0.folder.path(), &settings.replace("pool.main", "pool.next"))).unwrap();
    rig.miss("/t", &[], PUBLIC, "of the next pool").await;
}

#[tokio::test]
async fn a_write_through_one_pool_removes_what_another_gave_or_is_about_to() {
    let mut rig = Rig::start().await;
    let settings = one_route(&[&rig.1.url], CACHED);
    rig.miss("/stored", &[], PUBLIC, "old").await;
    let under_way = rig.0.send(get("/coming"));
    let exchange = rig.1.next().await;
    rig.0.edge.reload(&config(rig.0.folder.path(), &settings.replace("pool.main", "pool.next"))).unwrap();
    for path in ["/stored", "/coming"] {
        rig.forward(request("PUT", path, &[], "new"), &response(200, "x: y", "")).await;
    }
    exchange.respond(response(200, PUBLIC, "old")).await;
    under_way.await.unwrap();
    rig.0.edge.reload(&config(rig.0.folder.path(), &settings)).unwrap();
    for path in ["/stored", "/coming"] {
        rig.miss(path, &[], PUBLIC, "new").await;
    }
}

#[tokio::test]
async fn each_variant_goes_only_to_requests_with_the_same_fields_and_a_write_removes_them_all() {
    let mut rig = Rig::start().await;
    let fields = format!("{PUBLIC}\r\nvary: X-User\r\nvary: cookie");
    let variants: [&[_]; 8] = [
        &[],
        &[("x-user", "")],
        &[("x-user", "ann")],
        &[("x_user", "ann")],
        &[("x-user", "ann"), ("x-user", "bob")],
        &[("cookie", "ann")],
        &[("cookie", "a=1"), ("cookie", "id=ann")],
        &[("cookie", "a=1"), ("cookie", "id=bob")],
    ];
    for _ in 0..2 {
        for asked in variants {
            rig.miss("/t", asked, &fields, &format!("{asked:?}")).await;
        }
        rig.forward(request("PUT", "/t", &[], "new"), &response(403, "x: y", "")).await;
        for asked in variants {
            assert_eq!(rig.hit("/t", asked).await.body, format!("{asked:?}"));
        }
        rig.forward(request("PUT", "/t", &[], "new"), &response(200, PUBLIC, "written")).await;
    }
}

#[tokio::test]
async fn ranges_and_conditions_are_answered_from_the_whole_response() {
    const MODIFIED: &str = "Sun, 06 Nov 1994 08:49:37 GMT";
    const EARLIER: &str = "Sun, 06 Nov 1994 08:49:36 GMT";
    const ALL: &str = "0123456789";
    let mut rig = Rig::start().await;
    let reply = response(200, &format!("{PUBLIC}\r\netag: \"1\"\r\nlast-modified: {MODIFIED}"), ALL);
    let first = request("GET", "/t", &[("range", "bytes=1-2"), ("if-none-match", "\"0\"")], ());
    let (answer, sent) = rig.forward(first, &reply).await;
    assert!(!has(&sent, "range") && !has(&sent, "if-"));
    assert_eq!((answer.status, &*answer.body), (206, "12"));
    let cases: [(&[_], _, _, _); 17] = [
        (&[("range", "bytes=7-")], 206, "789", Some("bytes 7-9/10")),
        (&[("range", "bytes=8-99")], 206, "89", Some("bytes 8-9/10")),
        (&[("range", "bytes=-1")], 206, "9", Some("bytes 9-9/10")),
        (&[("range", "bytes=-99")], 206, ALL, Some("bytes 0-9/10")),
        (&[("range", "bytes=10-")], 416, "", Some("bytes */10")),
        (&[("range", "bytes=0-1,5-6")], 200, ALL, None),
        (&[("range", "lines=0-1")], 200, ALL, None),
        (&[("range", "bytes=9-"), ("if-range", "\"1\"")], 206, "9", Some("bytes 9-9/10")),
        (&[("range", "bytes=9-"), ("if-range", MODIFIED)], 206, "9", Some("bytes 9-9/10")),
        (&[("range", "bytes=9-"), ("if-range", "W/\"1\"")], 200, ALL, None),
        (&[("range", "bytes=9-"), ("if-range", "\"0\"")], 200, ALL, None),
        (&[("range", "bytes=9-"), ("if-range", EARLIER)], 200, ALL, None),
        (&[("if-none-match", "\"0\", W/\"1\"")], 304, "", None),
        (&[("if-none-match", "*"), ("range", "bytes=9-")], 304, "", None),
        (&[("if-none-match", "\"0\""), ("if-modified-since", MODIFIED)], 200, ALL, None),
        (&[("if-modified-since", MODIFIED)], 304, "", None),
        (&[("if-modified-since", EARLIER)], 200, ALL, None),
    ];
    for (asked, status, body, range) in cases {
        let hit = rig.hit("/t", asked).await;
        let stated = hit.headers.get("content-range").map(|it| it.to_str().unwrap());
        assert_eq!((hit.status, &*hit.body, stated), (status, body, range), "{asked:?}");
    }
}

#[tokio::test]
async fn a_range_of_what_cannot_be_stored_is_the_backends_to_answer() {
    let mut rig = Rig::start().await;
    let range = || request("GET", "/t", &[("range", "bytes=1-2")], ());
    let part = response(206, "content-range: bytes 1-2/4", "12");
    let answer = rig.0.send(range());
    rig.1.next().await.ok("0123").await;
    assert_eq!(answer.await.unwrap().body, "12");
    let (answer, sent) = rig.forward(range(), &part).await;
    assert!(has(&sent, "range: bytes=1-2") && answer.body == "12");
    rig.miss("/t", &[], PUBLIC, "0123").await;
    assert_eq!(rig.hit("/t", &[]).await.body, "0123");
}

#[tokio::test]
async fn a_stale_response_is_confirmed_under_the_new_callers_credentials_and_takes_the_new_fields() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[("authorization", "ann")], &format!("{STALE}\r\nx-note: old\r\nx-kept: 1"), "tile")
        .await;
    let asked = request("GET", "/t", &[("authorization", "bob"), ("if-none-match", "\"0\"")], ());
    let (answer, sent) =
        rig.forward(asked, &response(304, &format!("{PUBLIC}\r\netag: \"1\"\r\nx-note: new"), "")).await;
    assert!(has(&sent, "authorization: bob") && has(&sent, "if-none-match: \"1\""));
    assert!(!has(&sent, "if-none-match: \"0\""));
    assert_eq!(cache_status(&answer), "fwd=stale; fwd-status=304");
    for answer in [answer, rig.hit("/t", &[]).await] {
        assert_eq!((answer.status, &*answer.body), (200, "tile"));
        assert!(answer.headers["x-note"] == "new" && answer.headers["x-kept"] == "1");
        assert!(answer.headers.contains_key("age"));
    }
}

#[tokio::test]
async fn a_304_that_is_personal_or_names_another_response_confirms_nothing_for_others() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], STALE, "tile").await;
    let (answer, _) = rig.forward(get("/t"), &response(304, "set-cookie: id=bob", "")).await;
    assert!(answer.body == "tile" && answer.headers["set-cookie"] == "id=bob");

    rig.miss("/t", &[], STALE, "tile").await;
    let answer = rig.0.send(get("/t"));
    rig.1.next().await.respond(response(304, "etag: \"2\"", "")).await;
    let again = rig.1.next().await;
    assert!(!has(&again.lines(), "if-"));
    again.ok("the second").await;
    assert_eq!(answer.await.unwrap().body, "the second");
}

#[tokio::test]
async fn a_304_never_widens_who_gets_a_body_and_shares_its_own_fields_only_if_it_is_marked() {
    let mut rig = Rig::start().await;
    let ann = [("authorization", "ann")];
    for (path, mark) in [("/marked", PUBLIC), ("/unmarked", "x: y")] {
        rig.miss(path, &ann, &format!("{STALE}\r\nvary: origin\r\nvary: authorization"), "ann's").await;
        let confirmation = response(304, &format!("{mark}\r\nvary: origin\r\nx-token: new"), "");
        let (answer, _) = rig.forward(request("GET", path, &ann, ()), &confirmation).await;
        assert!(answer.body == "ann's" && answer.headers["x-token"] == "new");
        assert_eq!(rig.hit(path, &ann).await.headers.contains_key("x-token"), mark == PUBLIC);
        rig.miss(path, &[("authorization", "bob")], "x: y", "bob's").await;
    }
}

#[tokio::test]
async fn a_write_that_may_have_run_removes_its_targets_response() {
    let mut rig = Rig::start().await;
    let put = || request("PUT", "/t", &[], "new");
    rig.miss("/t", &[], PUBLIC, "old").await;
    rig.forward(put(), &response(500, "x: y", "")).await;
    rig.miss("/t", &[], PUBLIC, "old").await;
    assert_eq!(rig.forward(put(), "not HTTP\r\n\r\n").await.0.gist(), (502, Some(Unknown)));
    rig.miss("/t", &[], PUBLIC, "old").await;

    let mut rig = Rig::start().await;
    rig.miss("/t", &[], PUBLIC, "old").await;
    let leaving = rig.0.open(put());
    let unanswered = rig.1.next().await;
    leaving.abort();
    rig.0.metric("larkwire_cache_bytes 0").await;
    // The backend acts only after its client has left.
    rig.miss("/t", &[], PUBLIC, "old").await;
    unanswered.respond(response(200, "x: y", "")).await;
    rig.0.metric("larkwire_cache_bytes 0").await;
    rig.miss("/t", &[], PUBLIC, "new").await;
    assert_eq!(rig.hit("/t", &[]).await.body, "new");
}

#[tokio::test]
async fn a_request_can_insist_on_the_backend() {
    let mut rig = Rig::start().await;
    let aged = format!("{PUBLIC}\r\nage: 100");
    rig.miss("/t", &[], &aged, "first").await;
    for control in ["no-cache", "max-age=0", "max-age=99", "min-fresh=3550"] {
        rig.miss("/t", &[("cache-control", control)], &aged, control).await;
        assert_eq!(rig.hit("/t", &[("cache-control", "max-age=3000")]).await.body, control);
    }
    for asked in [
        ("cache-control", "no-store"),
        ("if-match", "\"1\""),
        ("x-http-method-override", "OPTIONS"),
        ("x_http_method", "OPTIONS"),
        ("accept", "text/event-stream"),
    ] {
        rig.miss("/t", &[asked], PUBLIC, "not stored").await;
    }
    rig.forward(request("GET", "/t", &[], "a query"), &response(200, PUBLIC, "not stored")).await;
    assert_eq!(rig.hit("/t", &[]).await.body, "min-fresh=3550");
}

#[tokio::test]
async fn a_stale_response_is_served_while_one_fetch_renews_it() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], &format!("{STALE}, stale-while-revalidate=9999"), "old").await;
    for _ in 0..3 {
        assert_eq!(rig.0.ask(get("/t")).await.body, "old");
    }
    rig.1.next().await.respond(response(200, PUBLIC, "new")).await;
    crate::support::eventually("the new response", async || rig.0.ask(get("/t")).await.body == "new").await;
    assert_eq!(rig.1.requests(), 2);
    for (path, more) in
        [("/late", "stale-while-revalidate=60"), ("/must", "stale-while-revalidate=9999, must-revalidate")]
    {
        rig.miss(path, &[], &format!("{STALE}, {more}"), "old").await;
        rig.miss(path, &[], PUBLIC, "new").await;
    }
}

#[tokio::test]
async fn a_stale_response_stands_in_for_an_error_only_where_it_says_so() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], &format!("{STALE}, stale-if-error=9999"), "old").await;
    rig.miss("/late", &[], &format!("{STALE}, stale-if-error=60"), "old").await;
    for (path, gist) in [("/t", (200, None)), ("/late", (502, Some(Unknown)))] {
        // A conditional request is given nothing before the body's end, however long that takes.
        let answer = rig.0.send(request("GET", path, &[("if-none-match", "\"0\"")], ()));
        let mut exchange = rig.1.next().await;
        exchange.write(response(200, PUBLIC, "new").strip_suffix('w').unwrap()).await;
        drop(exchange);
        assert_eq!(answer.await.unwrap().gist(), gist);
    }
    for (path, status, given) in [
        ("/t", 503, 200),
        ("/t", 401, 401),
        ("/t", 500, 200),
        ("/late", 500, 500),
        ("/t", 404, 404),
        ("/t", 500, 500),
    ] {
        let (answer, _) = rig.forward(get(path), &response(status, "x: y", "error")).await;
        assert_eq!((answer.status, answer.body == "old"), (given, given == 200));
    }
}

#[tokio::test]
async fn a_routes_user_is_checked_before_a_hit() {
    let [issuer, forger] = [(); 2].map(|()| KeyPair::generate_for(&PKCS_ED25519).unwrap());
    let folder = per_user().await;
    let jwks = folder.path().join("jwks.json");
    let trust = |key| std::fs::write(&jwks, json!({"keys": [public_key(key)]}).to_string()).unwrap();
    trust(&issuer);
    let backend = Mock::start();
    let settings =
        one_route(&[&backend.url], "cache = true\nuser = { jwks = 'jwks.json', audience = 'pay' }");
    let mut rig = Rig(Site::start_in(folder, &settings).await, backend);
    let bob = token(&issuer, &claims("bob"));
    rig.miss("/t", &[("authorization", &token(&issuer, &claims("ann")))], PUBLIC, "tile").await;
    let mut expired = claims("bob");
    expired["exp"] = 1.into();
    for bad in [token(&forger, &claims("bob")), token(&issuer, &expired), String::new()] {
        assert_eq!(rig.hit("/t", &[("authorization", &bob)]).await.body, "tile");
        assert_eq!(
            rig.0.ask(request("GET", "/t", &[("authorization", &bad)], ())).await.gist(),
            (401, Some(Invalid))
        );
    }
    trust(&forger);
    rig.0.edge.reload(&config(rig.0.folder.path(), &settings)).unwrap();
    assert_eq!(rig.0.ask(request("GET", "/t", &[("authorization", &bob)], ())).await.status, 401);
}

#[tokio::test]
async fn a_purge_removes_whole_segments_of_one_host_or_all_and_what_is_being_fetched() {
    let mut rig = Rig::start().await;
    let purged = ["/map", "/map?v=1", "/map/1", "https://other.test/map/1"];
    for target in purged.into_iter().chain(["/maple"]) {
        rig.miss(target, &[], &format!("{PUBLIC}\r\nvary: accept"), "old").await;
    }
    for bad in ["/purge", "/purge?prefix=map", "/purge?prefix=/map&hots=a"] {
        assert!(rig.0.admin_with("POST", bad).await.starts_with("HTTP/1.1 400"));
    }
    assert!(rig.0.admin("/purge?prefix=/").await.starts_with("HTTP/1.1 405"));
    assert!(rig.0.admin_with("POST", "/purge?prefix=%2Fmap&host=OTHER.test").await.ends_with("purged 1\n"));

    let under_way = rig.0.send(get("/map/2"));
    let exchange = rig.1.next().await;
    assert!(rig.0.admin_with("POST", "/purge?prefix=/map").await.ends_with("purged 3\n"));
    rig.miss("/map/2", &[], PUBLIC, "new").await;
    exchange.respond(response(200, PUBLIC, "old")).await;
    assert_eq!(under_way.await.unwrap().body, "old");
    assert_eq!(rig.hit("/map/2", &[]).await.body, "new");
    for target in purged {
        rig.miss(target, &[], PUBLIC, "new").await;
    }
    assert_eq!(rig.hit("/maple", &[]).await.body, "old");
    rig.0.admin_with("POST", "/purge?prefix=/").await;
    rig.0.metric("larkwire_cache_bytes 0").await;
}

#[tokio::test]
async fn a_response_with_no_vary_is_one_more_variant_where_there_are_some() {
    let mut rig = Rig::start().await;
    let browser = [("origin", "https://maps.test")];
    rig.miss("/t", &browser, &format!("{PUBLIC}\r\nvary: origin"), "for browsers").await;
    rig.miss("/t", &[], PUBLIC, "for phones").await;
    assert_eq!(rig.hit("/t", &browser).await.body, "for browsers");
    assert_eq!(rig.hit("/t", &[]).await.body, "for phones");
}

#[tokio::test]
async fn a_coded_response_varies_by_accept_encoding_whatever_it_says() {
    let gzip = [("accept-encoding", "gzip, br")];
    for vary in ["", "\r\nvary: origin", "\r\nvary: Accept-Encoding"] {
        for other in [&[][..], &[("accept-encoding", "identity")], &[("accept-encoding", "br")]] {
            let mut rig = Rig::start().await;
            rig.miss("/t", &gzip, &format!("{PUBLIC}\r\ncontent-encoding: gzip{vary}"), "packed").await;
            assert_eq!(rig.hit("/t", &gzip).await.body, "packed");
            let (head, _) = rig.forward(request("HEAD", "/t", other, ()), &response(200, PUBLIC, "")).await;
            assert!(!head.headers.contains_key("content-encoding"));
            rig.miss("/t", other, &format!("{PUBLIC}{vary}"), "plain").await;
            assert_eq!(rig.hit("/t", other).await.body, "plain");
        }
    }
}

#[tokio::test]
async fn a_coded_response_still_varies_once_it_is_confirmed_or_stands_in_for_an_error() {
    let gzip = [("accept-encoding", "gzip")];
    let mut rig = Rig::start().await;
    let fields = format!("{STALE}, stale-if-error=99999\r\ncontent-encoding: gzip");
    rig.miss("/t", &gzip, &fields, "packed").await;
    assert_eq!(rig.forward(get("/t"), &response(500, "a: b", "")).await.0.status, 500);
    let confirmation = response(304, &format!("{PUBLIC}\r\nvary: origin"), "");
    assert_eq!(rig.forward(request("GET", "/t", &gzip, ()), &confirmation).await.0.body, "packed");
    rig.miss("/t", &[], PUBLIC, "plain").await;
}

#[tokio::test]
async fn only_a_stored_success_is_revalidated() {
    for status in [301, 404, 410] {
        let mut rig = Rig::start().await;
        let fields = format!("{STALE}, stale-if-error=9000");
        rig.forward(get("/t"), &response(status, &fields, "not here")).await;
        let (answer, lines) = rig.forward(get("/t"), &response(200, PUBLIC, "tile")).await;
        assert!(answer.body == "tile" && !has(&lines, "if-"), "{lines:?}");
    }
}
