//! Clients that act on the server's settings before they acknowledge them, as OkHttp 3.13 does.

use crate::raw::*;
use crate::support::*;

const SETTINGS: u8 = 4;
const ACK: u8 = 1;

#[tokio::test]
async fn the_announced_window_holds_before_and_after_it_is_acknowledged() {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let mut client = edge.http2(65_535).await;
    let announced = next_of(&mut client, SETTINGS).await.unwrap().payload;
    let window = announced.chunks(6).find(|setting| setting[..2] == [0, 4]).unwrap();
    let window = u32::from_be_bytes(window[2..].try_into().unwrap()) as usize;
    // The connection's own window.
    next_of(&mut client, 8).await.unwrap();

    for stream in streams(2) {
        let mut bytes = frame(HEADERS, END_HEADERS, stream, POST);
        bytes.extend(vec![b'u'; window].chunks(16_384).flat_map(|data| frame(DATA, 0, stream, data)));
        bytes.extend(frame(DATA, END_STREAM, stream, &[]));
        if stream == 1 {
            bytes.extend(frame(SETTINGS, ACK, 0, &[]));
        }
        assert!(send(&mut client, &bytes).await);
        let (request, _answer) = requests.recv().await.unwrap();
        assert_eq!(request.into_body().bytes(MIB).await.unwrap().len(), window);
    }
}
