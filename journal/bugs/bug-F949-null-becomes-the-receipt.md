# F949: A CSV's null became a payment's receipt

The outside test of reports found it. Retries got the body `NULL`, or a bytea's hexadecimal digits as JSON.

**Cause.** Every cell of a CSV counted as exact text.

**Fix.** A `body` is refused if it is an unquoted null, looks like encoded bytes, or is not the JSON that its type says. So is a `content_type` that is no media type.

**Test.** `doubts::neither_a_null_nor_encoded_bytes_become_a_receipt`.

**Cost.** A real body of such a form needs `resolve --body`. Bare base64 with no JSON type cannot be told from text.
