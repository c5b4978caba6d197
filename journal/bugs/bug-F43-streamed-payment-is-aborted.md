# F43: a streamed payment was aborted when its phone left

The payments tester and the reports tester found it. The backend was reset before it committed, and the key said `completed`.

**Cause.** An event stream, a response of over 64 KiB and an old stream were settled unfinished, and their rest belonged to
the client.

**Fix.** The payment's task reads every response to its end, and only the type that it returns then can settle a key. It
passes pieces on through a channel of one, and goes on alone once the client has gone or has taken nothing for
`body_timeout`. With a length, the last byte waits for the ledger. An event stream of up to 64 KiB is now stored.

**Cost.** A long stream holds its claim. One with no end is read for `stream_timeout` after its phone has gone, holds up a
drain for as long, and is then a doubt. Clients of 0.1.0 put a key on every POST, so that applies to their streams. Speed was
not measured.

**Test.** `payment_streams::a_long_response_is_read_to_its_end_after_the_phone_has_gone`, and three more there for a phone
that stops reading, an endless stream and the last byte. FastAPI's event stream and a gRPC server's stream both finished
after their client had left.
