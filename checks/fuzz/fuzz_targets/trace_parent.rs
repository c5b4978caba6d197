//! A `traceparent` that is read names the same trace and span once it has been written again.

#![no_main]

#[expect(dead_code)]
#[path = "../../../crates/edge/src/trace_context.rs"]
mod trace_context;

use trace_context::TraceParent;

libfuzzer_sys::fuzz_target!(|value: &[u8]| {
    if let Some(parent) = TraceParent::read(value) {
        assert_eq!(TraceParent::read(parent.to_string().as_bytes()), Some(parent));
    }
});
