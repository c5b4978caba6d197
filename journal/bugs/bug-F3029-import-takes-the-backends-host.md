# F3029: `import` filed keys under a backend's own name

**Found by** the outside test of the operator's tools.

**How it showed.** With a pool's `host`, the export said `api.internal`. The keys went there despite `--host`, and ran again.

**Cause.** The column silently overrode the flag, and any host was taken.

**Fix.** A column that contradicts `--host` is refused. A host that has had no key is taken only from `--host`.

**Cost.** A file of several hosts can no longer use `--host` as a default beside other hosts' rows.

**Test.** `a_file_with_a_bad_line_changes_nothing` in `crates/cli/tests/it/import.rs`.
