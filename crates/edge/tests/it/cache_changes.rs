//! Only a fetch that began after a resource's last change may store it.

use crate::cache::{CACHED, PUBLIC, Rig, response};
use crate::support::{Answer, config, eventually, get, one_route, payment, request, round_trip};

const DONE: &str = "HTTP/1.1 200 \r\ncontent-length: 0\r\n\r\n";

#[tokio::test]
async fn a_write_lasts_until_its_response_ends() {
    let framings =
        [("content-length: 2\r\n\r\na", "b"), ("transfer-encoding: chunked\r\n\r\n1\r\na\r\n", "0\r\n\r\n")];
    for fields in [&[][..], &[("larkwire-stream", "?1")]] {
        for (start, end) in framings {
            let mut rig = Rig::start().await;
            rig.miss("/t", &[], PUBLIC, "old").await;
            let write = rig.0.open(request("PUT", "/t", fields, "new"));
            let mut exchange = rig.1.next().await;
            exchange.write(format!("HTTP/1.1 200 \r\ncontent-type: text/event-stream\r\n{start}")).await;
            let write = write.await.unwrap().unwrap();
            rig.miss("/t", &[], PUBLIC, "old").await;
            exchange.respond(end).await;
            Answer::read(write).await;
            rig.miss("/t", &[], PUBLIC, "new").await;
            assert_eq!(rig.hit("/t", &[]).await.body, "new");
        }
    }
}

#[tokio::test]
async fn a_write_of_unknown_outcome_removes_its_url() {
    for reply in ["not HTTP\r\n\r\n".to_owned(), response(504, "x: y", ""), response(202, "x: y", "")] {
        for write in [request("PUT", "/pay", &[], "new"), payment()] {
            let mut rig = Rig::start().await;
            rig.miss("/pay", &[], PUBLIC, "old").await;
            rig.forward(write, &reply).await;
            rig.miss("/pay", &[], PUBLIC, "new").await;
        }
    }
}

#[tokio::test]
async fn every_read_is_revalidated_while_a_write_may_yet_take_effect() {
    for reply in ["not HTTP\r\n\r\n".to_owned(), response(504, "x: y", ""), response(202, "x: y", "")] {
        for write in [request("PUT", "/pay", &[], "new"), payment()] {
            let mut rig = Rig::start().await;
            rig.miss("/other", &[], PUBLIC, "other").await;
            rig.forward(write, &reply).await;
            revalidates(&mut rig, "/pay").await;
            rig.hit("/other", &[]).await;
        }
    }
}

/// Shows that the origin is asked whether `target` has changed, and that a change is seen at once.
pub(crate) async fn revalidates(rig: &mut Rig, target: &str) {
    rig.miss(target, &[], &format!("{PUBLIC}\r\netag: \"1\""), "old").await;
    let (answer, lines) = rig.forward(get(target), "HTTP/1.1 304 \r\n\r\n").await;
    assert!(answer.body == "old" && lines.contains(&"if-none-match: \"1\"".into()), "{lines:?}");
    rig.miss(target, &[], PUBLIC, "new").await;
}

#[tokio::test]
async fn reads_after_such_a_write_share_the_first_fetch_that_begins_after_they_came() {
    let mut rig = Rig::start().await;
    rig.forward(request("PUT", "/t", &[], "new"), &response(202, "x: y", "")).await;
    let early = rig.0.send(get("/t"));
    let exchange = rig.1.next().await;
    let later = [(); 3].map(|()| rig.0.send(get("/t")));
    rig.0.metric("larkwire_cache_waiting 4").await;
    exchange.respond(response(200, PUBLIC, "old")).await;
    assert_eq!(early.await.unwrap().body, "old");
    rig.1.next().await.respond(response(200, PUBLIC, "new")).await;
    for answer in later {
        assert_eq!(answer.await.unwrap().body, "new");
    }
    assert_eq!(rig.1.requests(), 3);
}

#[tokio::test]
async fn a_cancelled_stream_may_take_effect_at_an_origin_that_has_accepted_a_write() {
    let mut rig = Rig::start().await;
    rig.forward(request("PUT", "/other", &[], "new"), DONE).await;
    rig.miss("/t", &[], PUBLIC, "older").await;
    let write = rig.0.open(request("PUT", "/t", &[("larkwire-stream", "?1")], ()));
    let exchange = rig.1.next().await;
    write.abort();
    exchange.closed().await;
    rig.0.metric("larkwire_cache_bytes 0").await;
    revalidates(&mut rig, "/t").await;
}

#[tokio::test]
async fn a_new_edge_shares_its_fetches_while_the_old_one_may_write_and_knows_what_may_yet_take_effect() {
    let mut rig = Rig::start().await;
    rig.forward(request("PUT", "/late", &[], "new"), &response(202, "x: y", "")).await;
    let open = rig.0.send(request("PUT", "/open", &[], "new"));
    let write = rig.1.next().await;
    let old_phone = rig.0.phone.clone();
    let old = rig.take_over().await;
    let early = rig.0.send(get("/t"));
    let exchange = rig.1.next().await;
    let later = [(); 3].map(|()| rig.0.send(get("/t")));
    rig.0.metric("larkwire_cache_waiting 4").await;
    exchange.respond(response(200, &format!("{PUBLIC}\r\netag: \"1\""), "old")).await;
    assert_eq!(early.await.unwrap().body, "old");
    let exchange = rig.1.next().await;
    assert!(!exchange.lines().concat().contains("if-none-match"));
    exchange.respond(response(200, PUBLIC, "new")).await;
    for answer in later {
        assert_eq!(answer.await.unwrap().body, "new");
    }

    write.respond(response(202, "x: y", "")).await;
    assert_eq!(open.await.unwrap().status, 202);
    drop(old_phone);
    old.drain().await;
    eventually("the end of the bar", async || {
        let mut answer = rig.0.send(get("/t"));
        tokio::select! {
            _hit = &mut answer => return true,
            exchange = rig.1.next() => exchange.respond(response(200, PUBLIC, "new")).await,
        };
        answer.await.unwrap();
        false
    })
    .await;
    revalidates(&mut rig, "/late").await;
    revalidates(&mut rig, "/open").await;
}

#[tokio::test]
async fn a_payment_that_is_refused_removes_nothing() {
    let mut rig = Rig::start().await;
    rig.miss("/pay", &[], PUBLIC, "tile").await;
    rig.forward(payment(), &response(403, "x: y", "")).await;
    rig.hit("/pay", &[]).await;
}

#[tokio::test]
async fn a_purge_with_a_wildcard_is_refused() {
    let rig = Rig::start().await;
    for query in ["prefix=/&host=*.api.test", "prefix=/&host=a.test,b.test", "prefix=/t/*.png"] {
        let answer = rig.0.admin_with("POST", &format!("/purge?{query}")).await;
        assert!(answer.contains("400 Bad Request"), "{query}: {answer}");
    }
}

#[tokio::test]
async fn a_write_removes_every_spelling_of_its_url() {
    let spellings = ["/t/a@b", "https://API.test:443/t/a@b", "https://api.test./t/a%40b", "/t//a@b/?"];
    let mut rig = Rig::start().await;
    rig.miss("/t/a@b?other", &[], PUBLIC, "other").await;
    for written in spellings {
        for read in spellings {
            rig.miss(read, &[], PUBLIC, read).await;
        }
        rig.forward(request("PUT", written, &[], "new"), DONE).await;
    }
    rig.hit("/t/a@b?other", &[]).await;
}

#[tokio::test]
async fn a_purge_takes_a_prefix_as_it_stands_in_a_url_and_removes_every_spelling() {
    let mut rig = Rig::start().await;
    for (prefix, target) in [
        ("/f/Open%20Sans", "/f/Open%20Sans/1"),
        ("/f/z%C3%BCrich", "/f/z%c3%bcrich/1"),
        ("/f/a@2x", "/f/a%402x/1"),
        ("/f/100%2520", "/f/100%2520/1"),
        ("/f/why%3F", "/f/why%3F/1"),
        ("/f/v3", "/f//v3;x/1"),
        ("/f?q=a+b", "/f?q=a%20b"),
    ] {
        rig.miss(target, &[], PUBLIC, "old").await;
        let purged = rig.0.admin_with("POST", &format!("/purge?prefix={prefix}")).await;
        assert!(purged.ends_with("purged 1\n"), "{prefix}: {purged}");
    }
}

#[tokio::test]
async fn a_slow_fetch_undoes_nothing_that_a_later_one_has_brought() {
    let private = "cache-control: private";
    let varied = &*format!("{PUBLIC}\r\nvary: accept");
    for (older, newer) in
        [(PUBLIC, PUBLIC), (private, PUBLIC), (PUBLIC, private), (varied, PUBLIC), (PUBLIC, varied)]
    {
        let mut rig = Rig::start().await;
        let slow = rig.0.send(get("/t"));
        let exchange = rig.1.next().await;
        rig.miss("/t", &[("cache-control", "no-cache")], newer, "new").await;
        exchange.respond(response(200, older, "old")).await;
        assert_eq!(slow.await.unwrap().body, "old");
        if newer == private {
            rig.miss("/t", &[], newer, "new").await;
        } else {
            tokio::select! {
                hit = rig.0.ask(get("/t")) => assert_eq!(hit.body, "new", "{older}"),
                _ = rig.1.next() => panic!("the newer response was dropped"),
            }
        }
    }
}

#[tokio::test]
async fn a_write_counts_while_its_routes_cache_is_off() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], PUBLIC, "old").await;
    rig.0.edge.reload(&config(rig.0.folder.path(), &one_route(&[&rig.1.url], ""))).unwrap();
    rig.forward(request("PUT", "/t", &[], "new"), DONE).await;
    rig.0.edge.reload(&config(rig.0.folder.path(), &one_route(&[&rig.1.url], CACHED))).unwrap();
    rig.miss("/t", &[], PUBLIC, "new").await;
}

#[tokio::test]
async fn a_purge_needs_the_token_once_there_is_one() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], PUBLIC, "tile").await;
    std::fs::write(rig.0.folder.path().join("token"), "\u{feff}0123456789abcdef\r\n").unwrap();
    let settings = format!("purge_token_file = 'token'\n{}", one_route(&[&rig.1.url], CACHED));
    rig.0.edge.reload(&config(rig.0.folder.path(), &settings)).unwrap();
    for (field, expected) in [
        ("x: y", "403 Forbidden"),
        ("authorization: Bearer 0123456789abcde", "403 Forbidden"),
        ("authorization: Bearer 0123456789abcdef", "purged 1"),
    ] {
        let tcp = tokio::net::TcpStream::connect(rig.0.edge.admin_addr()).await.unwrap();
        let answer = round_trip(tcp, &format!("POST /purge?prefix=/ HTTP/1.0\r\n{field}\r\n\r\n")).await;
        assert!(answer.contains(expected), "{field}: {answer}");
    }
}

#[tokio::test]
async fn a_read_that_a_header_turns_into_a_write_removes_its_url() {
    let mut rig = Rig::start().await;
    for method in ["GET", "HEAD", "OPTIONS"] {
        for field in [
            ("x-http-method-override", "PUT"),
            ("x_http_method", "POST"),
            ("x-override-method", "GET, delete"),
        ] {
            rig.miss("/t", &[], PUBLIC, "old").await;
            rig.forward(request(method, "/t", &[("x-http-method", "GET")], ()), DONE).await;
            rig.hit("/t", &[]).await;
            rig.forward(request(method, "/t", &[field], ()), &response(200, PUBLIC, "")).await;
        }
    }
    rig.miss("/t", &[], PUBLIC, "new").await;
}

#[tokio::test]
async fn a_stream_that_is_cancelled_before_its_refusal_keeps_no_url_out_of_the_cache() {
    let mut rig = Rig::start().await;
    let write = rig.0.open(request("PUT", "/t", &[("larkwire-stream", "?1")], ()));
    let exchange = rig.1.next().await;
    write.abort();
    exchange.closed().await;
    // The edge closes that connection just before it removes the URL.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    rig.miss("/t", &[], PUBLIC, "tile").await;
    rig.1.always("fetched again");
    assert_eq!(rig.0.ask(get("/t")).await.body, "tile");
}
