# F209: Paths in the ledger's URL ignored the folder of the settings

The second operator tester found it. `sslrootcert=ca.pem` was looked for in the working folder, unlike every other path in `edge.toml`.

**Cause.** A URL was passed on as it was.

**Fix.** One function places a location's relative paths, both a file's and those in a URL.

**Cost.** A file that relied on the working folder has to change.

**Test.** `tls_files::relative_paths_start_at_the_folder`.
