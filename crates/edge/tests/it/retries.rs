//! When a second request is the first one's retry: the same key, the same caller and the same meaning.

use std::io::Write;

use flate2::write::{GzEncoder, ZlibEncoder};
use flate2::{Compression, GzBuilder};
use http::Request;
use http_body_util::BodyExt;
use larkwire::Body;
use larkwire::payment::Verdict::{self, Mismatch, Replayed, Taken, Unknown};

use crate::payments::status_query;
use crate::support::{KEY, SECRET, Site, next_data, payment, request, with};

type Headers<'a> = &'a [(&'static str, &'a str)];

const RANDOM: &str = "3f9a1c7e5b2d8046a1c7e5b2";

/// The verdict on `second`, after `first` has run under the same key.
pub(crate) async fn verdict_on(site: &Site, first: Request<Body>, second: Request<Body>) -> Option<Verdict> {
    let key = larkwire::payment::Handle::new(None).key().to_str().unwrap().to_owned();
    assert_eq!(site.ask(with(first, &[("idempotency-key", &key)])).await.gist(), (200, None));
    site.ask(with(second, &[("idempotency-key", &key)])).await.verdict
}

pub(crate) async fn paying_site(rules: &str) -> Site {
    let (site, mut backend) = Site::with_mock(rules).await;
    backend.always("paid");
    site
}

fn from(headers: Headers<'_>) -> Request<Body> {
    request("POST", "/pay", headers, "10 EUR")
}

#[tokio::test]
async fn nothing_that_strangers_can_share_proves_a_caller() {
    let site = paying_site("").await;
    let (balancer, unknown) = (format!("AWSALB={RANDOM}"), format!("site={RANDOM}"));
    let shared: [Headers<'_>; 8] = [
        &[("cookie", "lang=en")],
        &[("cookie", &balancer)],
        &[("cookie", &unknown)],
        &[("cookie", "session=; logged_in=yes; auth=1")],
        &[("authorization", "Bearer null")],
        &[("authorization", "Bearer")],
        &[("x-tenant-id", "larkspur")],
        &[("user-agent", "app/1"), ("x-csrf-token", RANDOM)],
    ];
    for shared in shared {
        assert_eq!(verdict_on(&site, from(shared), from(shared)).await, Some(Taken), "{shared:?}");
    }
    let (s_ann, s_bob) = (format!("s=a{RANDOM}"), format!("s=b{RANDOM}"));
    for shared in [("cookie", "lang=en"), ("authorization", "Basic c3RhZ2luZzpzdGFnaW5n"), ("apikey", RANDOM)]
    {
        for (name, ann, bob) in [
            ("x-api-key", "ann", "bob"),
            ("x-auth-token", "ann", "bob"),
            ("x-user-id", "17", "18"),
            ("cookie", "sessionid=ann", "sessionid=bob"),
            ("cookie", &s_ann, &s_bob),
        ] {
            let caller = |value, secret| from(&[shared, (name, value), ("larkwire-secret", secret)]);
            let verdict =
                verdict_on(&site, caller(ann, "the-secret-of-ann"), caller(bob, "the-secret-of-bob"));
            assert_eq!(verdict.await, Some(Taken), "{shared:?} {name}");
            assert_eq!(verdict_on(&site, from(&[shared, (name, ann)]), from(&[shared])).await, Some(Taken));
            assert_eq!(verdict_on(&site, from(&[shared]), from(&[shared, (name, bob)])).await, Some(Taken));
        }
    }
}

#[tokio::test]
async fn a_caller_gets_its_replay_whatever_becomes_of_its_other_cookies() {
    let site = paying_site("").await;
    let (before, after) =
        (format!("AWSALB=a{RANDOM}; lb=1; lang=en"), format!("lb=2; _ga=GA1.{RANDOM}; AWSALB=b{RANDOM}"));
    for proof in [("authorization", "Bearer ann"), ("x-api-key", "ann"), ("cookie", "sessionid=ann")] {
        for after in [&after, ""] {
            let (first, second) = (from(&[proof, ("cookie", &before)]), from(&[("cookie", after), proof]));
            assert_eq!(verdict_on(&site, first, second).await, Some(Replayed), "{proof:?}");
        }
    }
}

#[tokio::test]
async fn a_route_names_its_own_credential_cookies() {
    let site = paying_site("credential_cookies = ['s']\nignored_cookies = ['session']").await;
    let cookies = |cookies| from(&[("cookie", cookies)]);
    assert_eq!(
        verdict_on(&site, cookies("s=ann; session=a"), cookies("session=b; s=ann")).await,
        Some(Replayed)
    );
    assert_eq!(
        verdict_on(&site, cookies("s=ann; session=a"), cookies("s=bob; session=a")).await,
        Some(Taken)
    );
}

#[tokio::test]
async fn a_key_in_quotes_is_the_bare_key() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let long = "k".repeat(255);
    let spellings = [
        (format!("\"{KEY}\""), KEY.to_owned()),
        (format!("{KEY}-2"), format!("\"{KEY}-2\"")),
        (format!(r#""{KEY}\"\\""#), format!(r#"{KEY}"\"#)),
        (format!("\"{KEY}-4\";try=1"), format!("\"{KEY}-4\";try=2")),
        (format!("\"{long}\""), long),
    ];
    for (first, second) in &spellings {
        for (key, verdict) in [(first, None), (second, Some(Replayed)), (first, Some(Replayed))] {
            // Only the status query needs the first attempt's secret. The retries have their credentials alone.
            let secret = verdict.is_none().then_some(SECRET);
            assert_eq!(
                site.ask(with(with(payment(), &[("idempotency-key", key)]), secret.as_slice())).await.gist(),
                (200, verdict),
                "{key}"
            );
        }
        assert_eq!(site.ask(with(status_query(), &[("idempotency-key", second), SECRET])).await.body, "paid");
    }
    assert_eq!(backend.requests(), spellings.len());
}

#[tokio::test]
async fn a_request_that_is_written_again_gets_its_replay_and_a_different_one_does_not() {
    const JSON: &str = "application/json";
    const FORM: &str = "application/x-www-form-urlencoded";
    let site = paying_site("").await;
    let same = [
        (JSON, r#"{"ride":7,"cents":740}"#, r#"{"cents":740,"ride":7}"#),
        (FORM, r#"{"ride":7,"cents":740}"#, "\u{feff}{\r\n  \"cents\": 740,\n  \"ride\": 7\n}\n"),
        (JSON, r#"[{"a":{"x":1,"y":null},"to":"Zoë/1"}]"#, r#"[{"to":"Zo\u00eb\/1","a":{"y":null,"x":1}}]"#),
        (JSON, r#"{"eur":12.50,"n":740,"z":0}"#, r#"{"eur":1.25e1,"n":740.0,"z":0.0}"#),
        (FORM, "ride=7&note=a+b%2fc", "note=a%20b%2Fc&ride=7"),
    ];
    let different = [
        (JSON, r#"{"ride":7,"cents":740}"#, r#"{"ride":740,"cents":7}"#),
        (JSON, r#"{"cents":740}"#, r#"{"cents":"740"}"#),
        (JSON, r#"{"cents":740}"#, r#"{"cents":74}"#),
        (JSON, r#"{"cents":740}"#, r#"{"cents":-740}"#),
        (JSON, r#"{"cents":740}"#, r#"{"cents":740,"tip":null}"#),
        (JSON, r#"{"id":90071992547409930001}"#, r#"{"id":90071992547409930002}"#),
        (JSON, r#"{"a":0.10000000000000001}"#, r#"{"a":0.1}"#),
        (JSON, r#"{"a":1,"a":2}"#, r#"{"a":2,"a":1}"#),
        (JSON, r#"{"a":1,"a":2}"#, r#"{"a":2}"#),
        (JSON, r#"{"to":[1,2]}"#, r#"{"to":[2,1]}"#),
        (JSON, r#"{"to":"a b"}"#, r#"{"to":"ab"}"#),
        (FORM, "to=1&to=2", "to=2&to=1"),
        (FORM, "a=1%26b=2", "a=1&b=2"),
        (FORM, "i[][id]=1&i[][n]=2&i[][id]=3", "i[][id]=1&i[][id]=3&i[][n]=2"),
        ("text/plain", "a=1&b=2", "b=2&a=1"),
    ];
    for (pairs, verdict) in [(&same[..], Replayed), (&different[..], Mismatch)] {
        for &(kind, first, second) in pairs {
            let [a, b] =
                [first, second].map(|body| with(payment(), &[("content-type", kind)]).map(|_| body.into()));
            assert_eq!(verdict_on(&site, a, b).await, Some(verdict), "{first} {second}");
        }
    }
    for (first, second, verdict) in [
        ("/pay/%7Eann?a=1&b=x+y", "/pay/~ann?b=x%20y&a=1", Replayed),
        ("/pay/a%2Fb", "/pay/a/b", Mismatch),
        ("/pay?a=1&a=2", "/pay?a=2&a=1", Mismatch),
    ] {
        let [a, b] =
            [first, second].map(|target| request("POST", target, &[("authorization", "Bearer ann")], ()));
        assert_eq!(verdict_on(&site, a, b).await, Some(verdict), "{first}");
    }
    let deep = || payment().map(|_| ("[".repeat(100_000) + &"]".repeat(100_000)).into());
    assert_eq!(verdict_on(&site, deep(), deep()).await, Some(Replayed));
}

#[tokio::test]
async fn a_new_boundary_or_a_new_compression_is_the_same_request() {
    let site = paying_site("").await;
    let form = |boundary: &str, fields: [(&str, &str); 2]| {
        let part = |(name, value)| {
            format!("--{boundary}\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n{value}\r\n")
        };
        let kind = format!("multipart/form-data; boundary=\"{boundary}\"");
        let body = format!("{}--{boundary}--\r\n", fields.map(part).concat());
        with(payment(), &[("content-type", &kind)]).map(|_| body.into())
    };
    for (cents, verdict) in [("740", Replayed), ("741", Mismatch)] {
        let (first, second) =
            (form("a1", [("ride", "7"), ("cents", "740")]), form("b22", [("cents", cents), ("ride", "7")]));
        assert_eq!(verdict_on(&site, first, second).await, Some(verdict));
    }
    let zipped = |time, text: &str| {
        let mut encoder = GzBuilder::new().mtime(time).write(Vec::new(), Compression::default());
        encoder.write_all(text.as_bytes()).unwrap();
        with(payment(), &[("content-encoding", "gzip")]).map(|_| encoder.finish().unwrap().into())
    };
    assert_eq!(verdict_on(&site, zipped(1, "10 EUR"), zipped(2, "10 EUR")).await, Some(Replayed));
    assert_eq!(verdict_on(&site, zipped(1, "10 EUR"), zipped(1, "11 EUR")).await, Some(Mismatch));
}

#[tokio::test]
async fn a_replay_is_in_a_coding_that_the_retry_can_read() {
    let (site, mut backend) = Site::with_mock("").await;
    let (mut gzip, mut deflate) =
        (GzEncoder::new(Vec::new(), Compression::best()), ZlibEncoder::new(Vec::new(), Compression::best()));
    gzip.write_all(b"paid").and(deflate.write_all(b"paid")).unwrap();
    for (coding, coded) in [
        ("gzip", gzip.finish().unwrap()),
        ("deflate", deflate.finish().unwrap()),
        ("br", b"\x8b\x01\x80paid\x03".to_vec()),
        ("zstd", b"\x28\xb5\x2f\xfd\x20\x04\x21\x00\x00paid".to_vec()),
    ] {
        let key = format!("{KEY}-{coding}");
        let accepting =
            |request, list| with(request, &[("idempotency-key", &key), ("accept-encoding", list)]);
        let first = site.open(with(accepting(payment(), coding), &[SECRET]));
        let head =
            format!("HTTP/1.1 200 \r\ncontent-encoding: {coding}\r\ncontent-length: {}\r\n\r\n", coded.len());
        backend.next().await.respond([head.as_bytes(), &coded].concat()).await;
        first.await.unwrap().unwrap();

        let refused = format!("{coding};q=0, *");
        let silent = with(payment(), &[("idempotency-key", &key)]);
        let question = with(accepting(status_query(), "identity"), &[SECRET]);
        for retry in [silent, accepting(payment(), &refused), question] {
            let replay = site.ask(retry).await;
            assert_eq!((&*replay.body, replay.headers.get("content-encoding")), ("paid", None), "{coding}");
        }
        let replay = site.open(accepting(payment(), coding)).await.unwrap().unwrap();
        assert_eq!(replay.into_body().bytes(1000).await.unwrap(), coded);
    }
}

const NDJSON: &str =
    "HTTP/1.1 200 \r\ncontent-type: application/x-ndjson\r\ntransfer-encoding: chunked\r\n\r\n";
const LINE: &str = "3\r\n{}\n\r\n";

#[tokio::test]
async fn a_keyed_stream_flows_and_is_stored_if_it_ends_or_else_is_in_doubt() {
    for (end, retry) in [("0\r\n\r\n", (200, Some(Replayed))), ("", (502, Some(Unknown)))] {
        let (site, mut backend) = Site::with_mock("running_wait = '1h'").await;
        let response = site.open(payment());
        let mut exchange = backend.next().await;
        exchange.body().await;
        exchange.write([NDJSON, LINE].concat()).await;
        let mut body = response.await.unwrap().unwrap().into_body();
        assert_eq!(next_data(&mut body).await, "{}\n");
        exchange.write([LINE, end].concat()).await;
        drop(exchange);
        assert_eq!(
            body.collect().await.ok().map(|rest| rest.to_bytes()),
            (!end.is_empty()).then(|| "{}\n".into())
        );
        let again = site.ask(payment()).await;
        assert_eq!((again.gist(), again.body == "{}\n{}\n"), (retry, !end.is_empty()));
    }
}

#[tokio::test]
async fn a_keyed_stream_of_any_type_outlasts_the_body_timeout() {
    let (site, mut backend) = Site::with_mock("body_timeout = '5s'").await;
    let answer = site.send(payment());
    let mut exchange = backend.next().await;
    exchange.body().await;
    exchange.write(NDJSON.replace("x-ndjson", "json")).await;
    for _ in 0..24 {
        exchange.write(LINE).await;
        tokio::time::sleep(std::time::Duration::from_millis(250)).await;
    }
    exchange.write("0\r\n\r\n").await;
    assert_eq!(answer.await.unwrap().body, "{}\n".repeat(24));
    assert_eq!((site.ask(payment()).await.verdict, backend.requests()), (Some(Replayed), 1));
}

#[tokio::test]
async fn a_multipart_body_within_a_part_may_get_a_new_boundary_too() {
    let site = paying_site("").await;
    let of = |boundary: &str, depth: usize, (inner, amount): (&str, &str)| {
        let (mut kind, mut body) = ("text/plain".to_owned(), amount.to_owned());
        for level in 0..depth {
            let boundary = format!("{boundary}-{level}-");
            body = format!("--{boundary}\r\nContent-Type: {kind}\r\n\r\n{body}\r\n--{boundary}--\r\n");
            kind = format!("multipart/{}; boundary={boundary}", if level == 0 { inner } else { "mixed" });
        }
        with(payment(), &[("content-type", &kind)]).map(|_| body.into())
    };
    for (depth, boundary, content, verdict) in [
        (2, "b22", ("mixed", "1"), Replayed),
        (4, "b22", ("mixed", "1"), Replayed),
        (2, "b22", ("mixed", "2"), Mismatch),
        (2, "b22", ("alternative", "1"), Mismatch),
        (2000, "a1", ("mixed", "1"), Replayed),
        (2000, "a1", ("mixed", "2"), Mismatch),
    ] {
        let (first, retry) = (of("a1", depth, ("mixed", "1")), of(boundary, depth, content));
        assert_eq!(verdict_on(&site, first, retry).await, Some(verdict), "{depth} {content:?}");
    }
}

#[tokio::test]
async fn so_may_one_within_a_form() {
    let site = paying_site("").await;
    let form = |boundary: &str, kind: &str, content: &str| {
        let head = format!("content-disposition: form-data; name=a\r\ncontent-type: {kind}");
        let body = format!("--{boundary}\r\n{head}\r\n\r\n{content}\r\n--{boundary}--\r\n");
        (format!("multipart/form-data; boundary={boundary}"), body)
    };
    let of = |boundary: &str, amount: &str| {
        let (kind, inner) = form(&format!("inner-{boundary}"), "text/plain", amount);
        let (kind, body) = form(&format!("outer-{boundary}"), &kind, &inner);
        with(payment(), &[("content-type", &kind)]).map(|_| body.into())
    };
    for (amount, verdict) in [("1", Replayed), ("2", Mismatch)] {
        assert_eq!(verdict_on(&site, of("a", "1"), of("b", amount)).await, Some(verdict));
    }
}

#[tokio::test]
async fn a_part_that_follows_a_bare_line_feed_is_no_preamble() {
    let site = paying_site("").await;
    for (kind, is_nested) in [("mixed", false), ("form-data", false), ("mixed", true)] {
        let of = |amount: &str| {
            let mut kind = format!("multipart/{kind}; boundary=b");
            let mut body =
                format!("\n--b\r\ncontent-disposition: form-data; name=a\r\n\r\n{amount}\r\n--b--\r\n");
            if is_nested {
                body = format!("--outer\r\ncontent-type: {kind}\r\n\r\n{body}\r\n--outer--\r\n");
                kind = "multipart/mixed; boundary=outer".into();
            }
            with(payment(), &[("content-type", &kind)]).map(|_| body.into())
        };
        for (amount, verdict) in [("10", Replayed), ("99", Mismatch)] {
            assert_eq!(verdict_on(&site, of("10"), of(amount)).await, Some(verdict), "{kind} {is_nested}");
        }
    }
}

#[tokio::test]
async fn any_multipart_body_may_get_a_new_boundary_but_only_a_form_a_new_order() {
    let site = paying_site("").await;
    for kind in ["mixed", "Related"] {
        let of = |boundary: &str, parts: [&str; 2]| {
            let parts = parts.map(|part| format!("--{boundary}\r\nContent-Length: 1\r\n\r\n{part}\r\n"));
            let body = format!("{}--{boundary}--\r\n", parts.concat());
            with(payment(), &[("content-type", &format!("multipart/{kind}; boundary={boundary}"))])
                .map(|_| body.into())
        };
        for (parts, verdict) in [(["1", "2"], Replayed), (["2", "1"], Mismatch), (["1", "3"], Mismatch)] {
            assert_eq!(
                verdict_on(&site, of("a1", ["1", "2"]), of("b22", parts)).await,
                Some(verdict),
                "{kind}"
            );
        }
    }
}
