//! An app's own future holds the client's, and is copied whole at each move and spawn.

use http::Request;
use larkwire::payment::Handle;
use larkwire::{Body, Client};

#[test]
fn the_futures_of_a_request_are_small() {
    let client = Client::builder().build().unwrap();
    let handle = Handle::new(None);
    let request = || Request::new(Body::empty());
    let sizes = [
        size_of_val(&client.send(request())),
        size_of_val(&client.prepare(&mut request())),
        size_of_val(&client.resume(&handle, request())),
    ];
    assert!(sizes.iter().all(|size| *size <= 1536), "{sizes:?}");
}
