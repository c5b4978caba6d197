# F112: `transfer-encoding: gzip, chunked` lost its label

The reports tester found it. The backend got gzip bytes as the plain body, and the client got 200.

**Cause.** The field was dropped as hop-by-hop, and nothing checked its codings.

**Fix.** Any coding but one `chunked` gets 501 `bad_coding`.

**Cost.** None known.

**Test.** `strangers::a_transfer_coding_that_cannot_be_passed_on_is_refused`.
