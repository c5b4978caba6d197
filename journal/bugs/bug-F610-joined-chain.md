# F610: A joined chain lost its intermediate

`cat leaf.pem intermediate.pem` with no final newline in the first, or with a byte order mark in each, gave an edge that served only the leaf.
`--check` and the reload both passed, and new clients failed.

**Cause.** The PEM reader sees a section only at the start of a line, and passes over everything else.

**Fix.** Sections are found wherever they stand, but for lines that are commented out with `#`. A file with half a section is refused, and so is a chain with a
certificate in another form, such as PKCS #7.

**Test.** `tls::a_chain_is_served_whole_however_its_files_were_joined` and `tls::a_chain_with_a_section_that_cannot_be_read_is_refused`.
