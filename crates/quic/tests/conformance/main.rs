//! The rules of RFC 9000, 9001 and 9002, and the faults that other stacks shipped. `conformance.md` is the index.

#[path = "../peer/mod.rs"]
mod peer;

mod seeded;
