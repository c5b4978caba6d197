//! Pools that keep each client at one backend.

use std::collections::BTreeSet;

use crate::support::{Mock, Site, connect, get, one_route, payment, request};

const NAMES: [&str; 3] = ["a", "b", "c"];
const BY_DEVICE: &str = "pool.sticky = true\npool.sticky_by = 'x-device'\npool.health_path = '/health'";

fn backends() -> [Mock; 3] {
    NAMES.map(|name| {
        let mut backend = Mock::start();
        backend.always(name);
        backend
    })
}

async fn homes(site: &Site) -> Vec<String> {
    let mut homes = Vec::new();
    for device in 0..100 {
        homes.push(site.ask(request("GET", "/", &[("x-device", &device.to_string())], ())).await.body);
    }
    homes
}

/// On a busy machine a backend may be ejected for a moment, as slower than its peers.
async fn until_homes(site: &Site, are_right: impl Fn(&[String]) -> bool) {
    crate::support::eventually("the right homes", async || are_right(&homes(site).await)).await;
}

#[tokio::test]
async fn an_address_keeps_its_backend_on_every_connection_and_protocol() {
    let backends = backends();
    let site = Site::start(&one_route(&backends.each_ref().map(|it| &*it.url), "pool.sticky = true")).await;
    let home = site.ask(get("/")).await.body;
    let other = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
    assert_eq!(crate::support::Answer::read(other.send(get("/other")).await.unwrap()).await.body, home);
    assert_eq!(site.ask(payment()).await.body, home);
    let over_tcp = site.send_http1("GET / HTTP/1.1\r\nhost: api.test\r\nconnection: close\r\n\r\n");
    assert!(over_tcp.await.unwrap().ends_with(&format!("\r\n\r\n{home}")));
}

#[tokio::test]
async fn edges_agree_on_each_client_and_a_failure_moves_only_its_own_clients_until_it_ends() {
    let backends = backends();
    let mut urls = backends.each_ref().map(|it| &*it.url);
    let site = Site::start(&one_route(&urls, BY_DEVICE)).await;
    urls.reverse();
    let sibling = site.sibling(&one_route(&urls, BY_DEVICE)).await;
    let mut before = Vec::new();
    crate::support::eventually("two edges that agree", async || {
        before = homes(&site).await;
        BTreeSet::from_iter(&before).len() == 3 && homes(&sibling).await == before
    })
    .await;

    backends[0].set_healthy(false);
    site.backend_is(urls[2], false).await;
    let only_its_own_moved = |now: &[String]| {
        before.iter().zip(now).all(|(before, now)| now != "a" && (before == now || before == "a"))
    };
    until_homes(&site, only_its_own_moved).await;
    backends[0].set_healthy(true);
    until_homes(&site, |now| now == before).await;
}

#[tokio::test]
async fn a_verified_user_keeps_a_backend_across_addresses_and_tokens() {
    use crate::users::{claims, public_key, token};

    let (backends, folder) = (backends(), crate::support::folder());
    let issuer = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let keys = serde_json::json!({"keys": [public_key(&issuer)]});
    std::fs::write(folder.path().join("jwks.json"), keys.to_string()).unwrap();
    let pool = one_route(
        &backends.each_ref().map(|it| &*it.url),
        "pool.sticky = true\nuser = { jwks = 'jwks.json', any_audience = true }",
    );
    let site = Site::start_in(folder, &format!("forwarded_for_from = ['127.0.0.1']\n{pool}")).await;
    let homes = async |round: u8| {
        let mut homes = Vec::new();
        for user in 0..60 {
            let mut claims = claims(&user.to_string());
            claims["jti"] = round.into();
            let (token, address) = (token(&issuer, &claims), format!("10.0.{round}.{user}"));
            let headers = [("authorization", &*token), ("x-forwarded-for", &address)];
            homes.push(site.ask(request("GET", "/", &headers, ())).await.body);
        }
        homes
    };
    crate::support::eventually("the same homes from new addresses", async || {
        let before = homes(1).await;
        BTreeSet::from_iter(&before).len() == 3 && homes(2).await == before
    })
    .await;
}
