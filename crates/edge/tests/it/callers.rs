//! A stored response goes only to a caller whom the edge can tell to be the first one.

use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::{Completed, Invalid, Mismatch, Replayed, Taken};

use crate::payments::status_query;
use crate::retries::{paying_site, verdict_on};
use crate::support::{SECRET, Site, config, one_route, payment, request, with};

fn plus(name: &'static str, value: &str) -> Request<Body> {
    with(payment(), &[(name, value)])
}

#[tokio::test]
async fn callers_who_differ_in_any_header_or_cookie_of_the_app_are_two() {
    for rules in ["", "credential_headers = ['authorization']", "credential_cookies = ['s']"] {
        let site = paying_site(rules).await;
        for (name, ann, bob) in [
            ("x-user-id", "17", "18"),
            ("x-tenant-slug", "ann", "bob"),
            ("x-auth-request-user", "ann", "bob"),
            ("x-requester-id", "17", "18"),
            ("x-msisdn", "17", "18"),
            ("kunde", "ann", "bob"),
            ("remote_user", "ann", "bob"),
            ("cookie", "u=17", "u=18"),
            ("cookie", "requester=17", "requester=18"),
            ("cookie", "balance_session=17", "balance_session=18"),
            ("cookie", "__Host-mybalance-auth-token=17", "__Host-mybalance-auth-token=18"),
            ("cookie", "affinity_sessionid=17", "affinity_sessionid=18"),
            ("cookie", "ingress_session=17", "ingress_session=18"),
            ("cookie", "pool_owner=17", "pool_owner=18"),
            ("cookie", "AWSELBAuthSessionCookie-0=17", "AWSELBAuthSessionCookie-0=18"),
            ("cookie", "NSC_AAAC=17", "NSC_AAAC=18"),
            ("cookie", "traefik_kunde=17", "traefik_kunde=18"),
            (
                "signature-input",
                r#"a=();keyid="app", b=();keyid="ann""#,
                r#"a=();keyid="app", b=();keyid="bob""#,
            ),
            ("content-owner", "ann", "bob"),
            ("sec-kunde", "ann", "bob"),
            (
                "signature-input",
                r#"a=("@path");created=1;keyid="ann""#,
                r#"a=("@path");created=1;keyid="bob""#,
            ),
            ("signature", r#"keyId="ann",signature="AA""#, r#"keyId="bob",signature="AA""#),
        ] {
            let verdicts = [
                verdict_on(&site, plus(name, ann), plus(name, bob)).await,
                verdict_on(&site, plus(name, ann), payment()).await,
                verdict_on(&site, payment(), plus(name, bob)).await,
                verdict_on(&site, plus(name, ann), plus(name, ann)).await,
            ];
            assert_eq!(verdicts, [Taken, Taken, Taken, Replayed].map(Some), "{rules} {name} {ann}");
        }
    }
}

#[tokio::test]
async fn what_libraries_make_anew_for_each_attempt_does_not_hide_the_caller() {
    let site = paying_site("ignored_headers = ['x-battery']\nignored_cookies = ['seen']").await;
    for name in [
        "user-agent",
        "accept-language",
        "traceparent",
        "x-request-id",
        "x-b3-spanid",
        "x-stainless-retry-count",
        "x-signature",
        "x-timestamp",
        "grpc-timeout",
        "x-battery",
        "elastic-apm-traceparent",
        "x-dynatrace",
        "x-instana-t",
        "sw8",
        "x-ot-span-context",
        "x-amz-cf-id",
        "x-azure-ref",
        "content-digest",
        "sec-fetch-site",
    ] {
        assert_eq!(verdict_on(&site, plus(name, "1"), plus(name, "2")).await, Some(Replayed), "{name}");
    }
    for name in [
        "seen",
        "AWSALBCORS",
        "AWSELB",
        "GCLB",
        "ARRAffinity",
        "ApplicationGatewayAffinityCORS",
        "BIGipServerpool_web",
        "SERVERID",
        "route",
        "INGRESSCOOKIE",
        "INGRESSCOOKIE_api",
        "cf_use_ob",
        "haproxy_cookie",
        "DO-LB",
        "__cflb",
        "__cf_bm",
        "sticky-session",
        "lb_node",
        "_ga_X1Y2",
        "csrftoken",
        "XSRF-TOKEN",
        "lang",
    ] {
        let [first, retry] = [1, 2].map(|value| plus("cookie", &format!("{name}={value}")));
        assert_eq!(verdict_on(&site, first, retry).await, Some(Replayed), "{name}");
    }
    let signed = |time| plus("signature-input", &format!(r#"a=("@path");keyid="ann";created={time}"#));
    assert_eq!(verdict_on(&site, signed(1), signed(2)).await, Some(Replayed));
}

#[tokio::test]
async fn a_route_that_lists_a_credential_still_knows_the_usual_ones() {
    for rules in ["credential_headers = ['ticket']", "credential_cookies = ['ticket']"] {
        let site = paying_site(rules).await;
        for login in [("authorization", "Bearer ann"), ("x-api-key", "ann"), ("cookie", "sessionid=ann")] {
            let ann = || request("POST", "/pay", &[login], "10 EUR");
            assert_eq!(verdict_on(&site, ann(), ann()).await, Some(Replayed), "{rules} {login:?}");
        }
    }
}

#[tokio::test]
async fn only_a_routes_caller_headers_tell_its_callers_apart() {
    let site = paying_site("caller_headers = ['Authorization', 'x-tenant', 'x-nonce']").await;
    for (name, verdict) in [
        ("x-geo", Replayed),
        ("x-client-time", Replayed),
        ("x-api-key", Replayed),
        ("cookie", Replayed),
        ("authorization", Taken),
        ("x-tenant", Taken),
        ("x-nonce", Taken),
    ] {
        assert_eq!(verdict_on(&site, plus(name, "a=1"), plus(name, "a=2")).await, Some(verdict), "{name}");
        assert_eq!(verdict_on(&site, plus(name, "a=1"), payment()).await, Some(verdict), "{name}");
        assert_eq!(verdict_on(&site, payment(), plus(name, "a=2")).await, Some(verdict), "{name}");
    }
}

#[tokio::test]
async fn caller_headers_that_hold_no_credential_open_no_response() {
    for names in ["[]", "['x-tenant']", "['x-tenant', 'x-api-key']", "['cookie']"] {
        let site = paying_site(&format!("caller_headers = {names}")).await;
        let ann = || plus("x-tenant", "ann");
        assert_eq!(verdict_on(&site, ann(), ann()).await, Some(Taken), "{names}");
        assert_eq!(verdict_on(&site, with(ann(), &[SECRET]), ann()).await, Some(Taken), "{names}");
        let with_secret = || with(ann(), &[SECRET]);
        assert_eq!(verdict_on(&site, with_secret(), with_secret()).await, Some(Replayed), "{names}");
    }
}

#[tokio::test]
async fn caller_headers_can_name_the_cookies_and_never_leave_out_a_listed_credential() {
    let site = paying_site("caller_headers = ['cookie']\ncredential_headers = ['ticket']").await;
    let from =
        |cookie, ticket, place| with(payment(), &[("cookie", cookie), ("ticket", ticket), ("x-geo", place)]);
    for (retry, verdict) in [
        (from("sessionid=ann; AWSALB=2", "a", "2"), Replayed),
        (from("sessionid=bob; AWSALB=1", "a", "1"), Taken),
        (from("sessionid=ann; AWSALB=1", "b", "1"), Taken),
    ] {
        assert_eq!(verdict_on(&site, from("sessionid=ann; AWSALB=1", "a", "1"), retry).await, Some(verdict));
    }
}

#[tokio::test]
async fn a_retry_that_is_refused_for_its_headers_is_told_of_the_setting() {
    let site = paying_site("").await;
    site.ask(plus("x-geo", "1")).await;
    let refusal = site.ask(plus("x-geo", "2")).await;
    assert!(refusal.status == 403 && refusal.body.contains("`caller_headers`"), "{refusal:?}");
}

#[tokio::test]
async fn a_reload_that_lists_a_credential_does_not_hide_a_caller() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    site.ask(plus("x-device-id", "pixel")).await;
    let routes = one_route(&[&backend.url], "credential_headers = ['authorization', 'ticket']");
    let _ = site.edge.reload(&config(site.folder.path(), &routes));
    assert_eq!(site.ask(plus("x-device-id", "pixel")).await.verdict, Some(Replayed));
}

#[tokio::test]
async fn a_reload_that_changes_what_is_ignored_does_not_hide_a_caller() {
    const IGNORING: &str = "ignored_headers = ['x-battery']\nignored_cookies = ['seen']";
    const NAMING: &str = "caller_headers = ['authorization', 'kunde']";
    for (before, after) in [("", IGNORING), (IGNORING, ""), ("", NAMING), (NAMING, ""), (IGNORING, NAMING)] {
        let (site, mut backend) = Site::with_mock(before).await;
        backend.always("paid");
        let from = |user| with(payment(), &[("x-battery", "7"), ("cookie", "seen=1"), ("kunde", user)]);
        site.ask(from("ann")).await;
        site.edge.reload(&config(site.folder.path(), &one_route(&[&backend.url], after))).unwrap();
        assert_eq!(site.ask(from("ann")).await.verdict, Some(Replayed), "{after}");
        assert_eq!(site.ask(from("bob")).await.verdict, Some(Taken), "{after}");
    }
}

#[tokio::test]
async fn a_status_query_gets_a_response_only_with_the_retry_secret() {
    let site = paying_site("").await;
    site.ask(with(payment(), &[SECRET])).await;
    let answer = site.ask(status_query()).await;
    assert_eq!((answer.gist(), answer.body.contains("paid")), ((410, Some(Completed)), false));
    assert_eq!(site.ask(with(status_query(), &[SECRET])).await.body, "paid");
}

#[tokio::test]
async fn a_header_that_names_the_operation_is_part_of_the_request() {
    let site = paying_site("").await;
    for name in ["x-http-method-override", "x-http-method", "x-amz-target", "soapaction", "content-range"] {
        let asking = |value| with(plus(name, value), &[SECRET]);
        let verdicts = [
            verdict_on(&site, asking("PATCH"), asking("DELETE")).await,
            verdict_on(&site, plus(name, "PATCH"), payment()).await,
            verdict_on(&site, payment(), plus(name, "DELETE")).await,
            verdict_on(&site, asking("PATCH"), asking("PATCH")).await,
        ];
        assert_eq!(verdicts, [Mismatch, Mismatch, Mismatch, Replayed].map(Some), "{name}");
    }
}

#[tokio::test]
async fn only_the_four_methods_of_reading_ignore_a_key() {
    let site = paying_site("").await;
    for (method, verdict) in [("QUERY", Some(Replayed)), ("REPORT", Some(Replayed)), ("GET", None)] {
        let ann = || request(method, "/pay", &[("authorization", "Bearer ann")], ());
        assert_eq!(verdict_on(&site, ann(), ann()).await, verdict, "{method}");
    }
}

#[tokio::test]
async fn a_write_with_a_handle_but_no_key_is_refused() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    for part in [SECRET, ("larkwire-stamp", "1.1")] {
        assert_eq!(site.ask(request("POST", "/pay", &[part], "10 EUR")).await.gist(), (400, Some(Invalid)));
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn what_browsers_and_cdns_say_of_the_network_tells_no_callers_apart() {
    let site = paying_site("").await;
    for name in ["alt-used", "rtt", "downlink", "ect", "cloudfront-viewer-address"] {
        assert_eq!(verdict_on(&site, plus(name, "1"), plus(name, "2")).await, Some(Replayed), "{name}");
    }
}
