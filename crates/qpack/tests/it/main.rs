//! The codec through its public API. `link` and `chaos` join an encoder to a decoder; the other
//! modules each hold the tests of one topic.

mod agreement;
mod apps;
mod chaos;
mod compact;
mod failures;
mod known_faults;
mod lengths;
mod link;
mod pair;
mod policies;
mod rfc_examples;
mod traffic;
mod values;
