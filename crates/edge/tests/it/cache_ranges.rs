//! Ranges and conditions on responses that are not yet stored, or never will be.

use crate::cache::{PUBLIC, Rig, STALE, response};
use crate::support::{next_data, request};

#[tokio::test]
async fn a_range_is_cut_from_the_one_answer_that_cannot_be_stored() {
    let text = "0123456789".repeat(20_000);
    for (range, status, part) in [
        ("bytes=0-", 206, &text[..]),
        ("bytes=100001-150002", 206, &text[100_001..=150_002]),
        ("bytes=199997-", 206, "789"),
        ("bytes=-3", 200, &text),
        ("bytes=200000-", 416, ""),
        ("bytes=1-2,5-6", 200, &text),
    ] {
        let mut rig = Rig::start().await;
        let answer = rig.0.send(request("GET", "/t", &[("range", range)], ()));
        let mut exchange = rig.1.next().await;
        rig.1.always("the link has been used");
        exchange.try_write(response(200, "cache-control: private", &text)).await;
        let answer = answer.await.unwrap();
        assert!(answer.status == status && answer.body == part, "{range}: {}", answer.status);
        assert_eq!(rig.1.requests(), 1);
    }
}

#[tokio::test]
async fn a_range_of_a_body_that_breaks_off_fails() {
    let mut rig = Rig::start().await;
    let opened = rig.0.open(request("GET", "/t", &[("range", "bytes=2-7")], ()));
    let mut exchange = rig.1.next().await;
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 10\r\n\r\n01234").await;
    rig.1.always("again");
    let mut body = opened.await.unwrap().unwrap().into_body();
    assert_eq!(next_data(&mut body).await, "234");
    drop(exchange);
    assert!(body.bytes(99).await.is_err());
}

#[tokio::test]
async fn a_live_body_reaches_a_client_with_a_range_or_a_condition_as_it_comes() {
    for asked in [("range", "bytes=0-"), ("if-none-match", "\"0\"")] {
        let mut rig = Rig::start().await;
        let opened = rig.0.open(request("GET", "/radio", &[asked], ()));
        let mut exchange = rig.1.next().await;
        exchange
            .write(format!("HTTP/1.1 200 \r\n{PUBLIC}\r\ntransfer-encoding: chunked\r\n\r\n2\r\nla\r\n"))
            .await;
        let opened = tokio::time::timeout(std::time::Duration::from_secs(20), opened).await;
        assert_eq!(next_data(opened.unwrap().unwrap().unwrap().body_mut()).await, "la");
    }
}

#[tokio::test]
async fn a_304_gives_a_part_no_digest_of_the_whole() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], STALE, "tile").await;
    let ranged = request("GET", "/t", &[("range", "bytes=1-2")], ());
    let (answer, _) = rig.forward(ranged, &response(304, "content-digest: sha-256=:AA==:", "")).await;
    assert!(answer.body == "il" && !answer.headers.contains_key("content-digest"));
}

#[tokio::test]
async fn a_file_that_is_read_in_ranges_is_stored_though_it_once_was_missing() {
    let mut rig = Rig::start().await;
    let asked = [("range", "bytes=1-2")];
    let part = response(206, &format!("{PUBLIC}\r\ncontent-range: bytes 1-2/4"), "12");
    for (reply, has_range) in
        [(response(404, "x: y", ""), false), (part, true), (response(200, PUBLIC, "0123"), false)]
    {
        let (_, sent) = rig.forward(request("GET", "/t", &asked, ()), &reply).await;
        assert_eq!(sent.iter().any(|line| line.starts_with("range")), has_range, "{reply}");
    }
    assert_eq!(rig.hit("/t", &asked).await.body, "12");
}

#[tokio::test]
async fn only_a_backend_says_304_of_what_is_not_stored() {
    let later = ("if-modified-since", "Fri, 01 Jan 2100 00:00:00 GMT");
    for (asked, field) in [
        (later, "x: y"),
        (later, "last-modified: Sun, 06 Nov 1994 08:49:37 GMT"),
        (("if-none-match", "*"), "x: y"),
        (("if-none-match", "\"1\""), "etag: W/\"1\""),
    ] {
        let fields = format!("cache-control: private\r\n{field}");
        Rig::start().await.miss("/inbox", &[asked], &fields, "a message").await;
    }
}

#[tokio::test]
async fn a_range_that_may_lie_beyond_any_stored_body_is_the_backends_to_answer() {
    for control in [PUBLIC, "cache-control: private"] {
        for range in ["bytes=4000000000-", "bytes=-2", "bytes=0-1,4000000000-"] {
            let mut rig = Rig::start().await;
            let fields = format!("{control}\r\ncontent-range: bytes 4000000000-4000000001/4000000002");
            let asked = request("GET", "/t", &[("range", range)], ());
            let (answer, sent) = rig.forward(asked, &response(206, &fields, "yz")).await;
            assert!(sent.contains(&format!("range: {range}")), "{sent:?}");
            assert_eq!((answer.status, &*answer.body, rig.1.requests()), (206, "yz", 1));
        }
    }
}

#[tokio::test]
async fn later_ranges_of_a_public_file_that_is_too_large_are_all_the_backends_to_answer() {
    let mut rig = Rig::start().await;
    let range = || request("GET", "/t", &[("range", "bytes=1-2")], ());
    let answer = rig.0.send(range());
    let mut exchange = rig.1.next().await;
    exchange.write(format!("HTTP/1.1 200 \r\n{PUBLIC}\r\ncontent-length: 4000000000\r\n\r\n0123")).await;
    assert_eq!(answer.await.unwrap().body, "12");
    let part = response(206, &format!("{PUBLIC}\r\ncontent-range: bytes 1-2/4000000000"), "12");
    for _ in 0..3 {
        let (answer, sent) = rig.forward(range(), &part).await;
        assert!(sent.contains(&"range: bytes=1-2".into()) && answer.body == "12");
    }
    rig.miss("/t", &[], PUBLIC, "0123").await;
    assert_eq!(rig.hit("/t", &[]).await.body, "0123");
}

#[tokio::test]
async fn a_file_that_is_read_only_from_its_end_is_stored_once_it_is_known_to_fit() {
    let mut rig = Rig::start().await;
    let asked = [("range", "bytes=-2")];
    let part = response(206, &format!("{PUBLIC}\r\ncontent-range: bytes 2-3/4"), "23");
    for (reply, has_range) in [(part, true), (response(200, PUBLIC, "0123"), false)] {
        let (answer, sent) = rig.forward(request("GET", "/t", &asked, ()), &reply).await;
        assert_eq!((sent.iter().any(|line| line.starts_with("range")), &*answer.body), (has_range, "23"));
    }
    assert_eq!(rig.hit("/t", &asked).await.body, "23");
}

#[tokio::test]
async fn a_file_that_has_outgrown_the_cache_is_passed_on_rather_than_read_to_its_end() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], STALE, "tile").await;
    let opened = rig.0.open(request("GET", "/t", &[("range", "bytes=-2")], ()));
    let mut exchange = rig.1.next().await;
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 4000000000\r\n\r\n0123").await;
    let mut opened = opened.await.unwrap().unwrap();
    assert_eq!(opened.status(), 200);
    assert_eq!(next_data(opened.body_mut()).await, "0123");
}

#[tokio::test]
async fn no_range_is_cut_from_a_coded_response_whether_it_is_stored_or_not() {
    let asked = [("accept-encoding", "gzip"), ("range", "bytes=1-2")];
    for (control, is_stored) in [(PUBLIC, true), ("cache-control: private", false)] {
        let mut rig = Rig::start().await;
        rig.miss("/t", &asked, &format!("{control}\r\ncontent-encoding: gzip"), "packed").await;
        if is_stored {
            let hit = rig.hit("/t", &asked).await;
            assert_eq!((hit.status, &*hit.body), (200, "packed"));
        }
    }
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], &format!("{PUBLIC}\r\ncontent-encoding: identity"), "plain").await;
    assert_eq!(rig.hit("/t", &asked).await.body, "la");
}
