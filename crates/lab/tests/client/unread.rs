//! Responses that the app leaves unread.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::{Request, Response};
use larkwire::Body;
use tokio::time::timeout;

use crate::world::{World, get, pass};

const SIZE: usize = 2_200_000;

#[tokio::test(start_paused = true)]
async fn twenty_large_unread_responses_hold_up_no_other() {
    let content = Bytes::from(vec![0; SIZE]);
    let world = World::new(1, move |_, _| std::future::ready(Response::new(content.clone().into())));
    let phone = world.connected_phone().await;
    let download =
        || Request::get("https://api.test/map").header("priority", "u=5").body(Body::empty()).unwrap();
    let mut unread = join_all((0..20).map(|_| phone.client.send(download()))).await;
    pass(30_000).await;

    let fetched = timeout(Duration::from_secs(20), phone.fetch(get())).await;
    assert_eq!(fetched.expect("it is held up").unwrap().unwrap().len(), SIZE);
    assert_eq!(unread.remove(0).unwrap().into_body().bytes(SIZE).await.unwrap().len(), SIZE);
}
