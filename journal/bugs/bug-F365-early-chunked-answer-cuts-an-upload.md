# F365: An early 200 in chunks cut an HTTP/1.1 client's upload

The core tester found it. curl exited with 0, and the backend had 65,536 of 4,000,000 bytes. No release has it.

**Cause.** The whole answer came in the first read, so the relay knew its size, and hyper gave it a `content-length`. Only a response with a
length of its own has its last byte held back. So the client had all of a success, and stopped sending.

**Fix.** While an upload goes on, the relay states no size that the backend did not. The response then ends with its last chunk, which waits.

**Cost.** None.

**Test.** `tcp_clients::an_early_answer_in_chunks_ends_only_with_an_http1_clients_upload`.
