//! What a response says of its own timings, sizes and route.

use std::time::Duration;

use http::{Request, Response, Version};
use larkwire::Body;
use larkwire::client::Meter;

use crate::world::{World, address, get, pass, trickle};

#[tokio::test(start_paused = true)]
async fn a_response_tells_its_timings_and_sizes_as_its_body_is_read() {
    let world = World::new(1, async |_, request: Request<Body>| {
        request.into_body().bytes(usize::MAX).await.unwrap();
        pass(1000).await;
        Response::builder()
            .header("etag", "seven")
            .header("larkwire-upload", "over")
            .body(trickle(["abc", "de"], 500))
            .unwrap()
    });
    let phone = world.phone();
    for is_first in [true, false] {
        let upload = if is_first { "1234".into() } else { trickle(["12", "34"], 0) };
        let response =
            phone.client.send(Request::put("https://api.test/").body(upload).unwrap()).await.unwrap();
        let meter = response.extensions().get::<Meter>().unwrap().clone();
        assert_eq!((meter.read().finished, meter.read().response_body_bytes), (None, 0));
        response.into_body().bytes(5).await.unwrap();

        let metrics = meter.read();
        assert_eq!((metrics.edge, metrics.protocol, metrics.attempts), (address(0), Version::HTTP_3, 1));
        assert_eq!((metrics.reused_connection, metrics.sent >= world.link.rtt), (!is_first, is_first));
        assert_eq!((metrics.request_body_bytes, metrics.response_body_bytes), (4, 5));
        assert!(metrics.request_header_bytes > 0 && metrics.response_header_bytes >= 9);
        assert!((1120..1250).contains(&(metrics.head - metrics.sent).as_millis()), "{metrics:?}");
        assert!(metrics.finished.unwrap() - metrics.head > Duration::from_millis(900), "{metrics:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_fetched_again_names_the_edge_that_finished_it() {
    let mut world = World::new(2, async |_, _| Response::new(trickle(["ab", "cd"], 1000)));
    let phone = world.phone_at(0).await;
    let response = phone.client.send(get()).await.unwrap();
    let meter = response.extensions().get::<Meter>().unwrap().clone();
    world.kill(0);
    assert_eq!(response.into_body().bytes(4).await.unwrap(), "abcd");
    assert_eq!(
        (meter.read().edge, meter.read().attempts, meter.read().response_body_bytes),
        (address(1), 2, 4)
    );
}
