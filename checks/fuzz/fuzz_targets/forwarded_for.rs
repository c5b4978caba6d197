//! Nothing that a client puts in `x-forwarded-for` changes the address that its balancer has added.

#![no_main]

use std::net::IpAddr;

#[path = "../../../crates/edge/src/proxy/forwarded.rs"]
mod forwarded;

mod config {
    pub struct Networks;

    impl Networks {
        pub fn contains(&self, address: std::net::IpAddr) -> bool {
            address.is_loopback()
        }
    }
}

libfuzzer_sys::fuzz_target!(|claimed: &[u8]| {
    let client = |lines: &[&[u8]]| forwarded::client(lines.iter().copied(), &config::Networks);
    assert!(client(&[claimed]).is_none_or(|address| address == address.to_canonical()));
    let real = Some(IpAddr::from([192, 0, 2, 7]));
    assert_eq!(client(&[&[claimed, b", 192.0.2.7, 127.0.0.1"].concat()]), real);
    assert_eq!(client(&[claimed, b"192.0.2.7:5000"]), real);
});
