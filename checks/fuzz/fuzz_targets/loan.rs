//! Any answer of a neighbour is read as nothing, or as a loan with bodies of its own lengths that can be written again.

#![no_main]

#[allow(dead_code, reason = "only loans are read")]
#[path = "../../../crates/edge/src/cache"]
mod cache {
    #[path = "city/loan.rs"]
    mod loan;
    mod record;

    pub(super) fn check(bytes: &[u8]) {
        let Some((loan, body, packed)) = loan::Loan::read(bytes) else { return };
        assert_eq!([body.len(), packed.len()], [loan.record.body_bytes as usize, loan.packed_bytes as usize]);
        assert!(bytes.ends_with(&[body, packed].concat()));
        _ = loan.record.head();
        let again = [&loan.write(), body, packed].concat();
        assert!(loan::Loan::read(&again).is_some_and(|(same, ..)| same.write() == loan.write()));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| cache::check(bytes));
