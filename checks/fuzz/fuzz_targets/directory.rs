//! Any file of edges that is accepted gives an excerpt that a client accepts, and any excerpt is written as it was read.

#![no_main]

use larkwire_runtime::directory::file::{self, Address};
use larkwire_runtime::directory::{Directory, Excerpt, Question};
use rand::SeedableRng;
use rand::rngs::SmallRng;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(excerpt) = Excerpt::decode(bytes) {
        assert!(bytes.starts_with(&excerpt.encode()));
    }
    match file::parse(bytes) {
        Err(cause) => assert!(cause.len() < 2000 && !cause.contains(['\n', '\x1b'])),
        Ok(lines) => {
            let mut edges = Vec::new();
            for line in &lines {
                assert_eq!(line.address.to_string().parse().as_ref(), Ok(&line.address));
                if let Address::Literal(address) = line.address {
                    edges.push((address, &line.site));
                }
            }
            let directory = Directory::new(edges.iter().copied());
            for (dialled, _) in edges.iter().take(3) {
                let excerpt = directory.excerpt(
                    Question { dialled: *dialled, known: None },
                    None,
                    &mut SmallRng::seed_from_u64(1),
                );
                assert_eq!(Excerpt::decode(&excerpt.encode()), Some(excerpt));
            }
        }
    }
});
