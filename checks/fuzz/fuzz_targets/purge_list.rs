//! Any text is read as purges that can be written again, and no purge in a second reading is passed over.

#![no_main]

use self::lines::{Applied, Line, List, News};

#[allow(dead_code, reason = "no file is read")]
#[path = "../../../crates/edge/src/cache/purge_list/lines.rs"]
mod lines;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut applied = Applied::default();
    let mut earlier = Vec::new();
    for text in bytes.split(|&byte| byte == 0xff) {
        let list @ List { lines, fault, .. } = &List::parse(text);
        assert!(fault.as_ref().is_none_or(|cause| cause.len() < 200 && !cause.contains(char::is_control)));
        for line @ Line { number, prefix, host } in lines {
            assert!(*number > 0 && prefix.starts_with('/') && !prefix.ends_with('*'));
            if !prefix.contains('"') {
                let written = format!("{number} \"{prefix}\" {}", host.as_deref().unwrap_or_default());
                assert_eq!(List::parse(written.as_bytes()).lines, std::slice::from_ref(line));
            }
        }
        if let News::Lines(news) = applied.advance(list) {
            assert!(lines.iter().all(|line| news.contains(&line) || earlier.contains(line)));
        }
        earlier.clone_from(lines);
    }
});
