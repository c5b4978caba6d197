//! Keeps `conformance.md` true.

use std::fs;
use std::path::Path;

fn sources(folder: &Path) -> String {
    let read = |path: &Path| if path.is_dir() { sources(path) } else { fs::read_to_string(path).unwrap() };
    fs::read_dir(folder).unwrap().map(|entry| read(&entry.unwrap().path())).collect()
}

#[test]
fn the_table_names_only_code_and_tests_that_exist() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let code =
        (sources(&root.join("src")) + &sources(&root.join("tests"))).split_whitespace().collect::<String>();
    let mut rules = 0;
    for row in include_str!("../../conformance.md").lines() {
        let [_, _, count, _, files, tests, _] = row.split('|').collect::<Vec<_>>()[..] else { continue };
        rules += count.trim().parse().unwrap_or(0);
        for file in files.split('`').skip(1).step_by(2) {
            assert!(root.join("src").join(file).is_file(), "there is no {file}");
        }
        // A reason may follow the list.
        let list = tests.trim().split(". ").next().filter(|list| list.starts_with('`')).unwrap_or_default();
        for test in list.split('`').skip(1).step_by(2) {
            assert!(code.contains(&format!("#[test]fn{test}()")), "there is no {test}");
        }
    }
    assert_eq!(rules, 302 + 83 + 33);
}
