# F3076: `expose = ["*"]` exposed nothing to a page with credentials

The outside test of other projects' reports found it in Chromium.

**Cause.** With credentials, a browser takes the star for a header's name.

**Fix.** On such a route the edge lists each response's own headers.

**Cost.** One more header in those responses.

**Test.** `crates/edge/tests/it/steps.rs`: `a_star_exposes_every_header_to_a_page_with_credentials`.
