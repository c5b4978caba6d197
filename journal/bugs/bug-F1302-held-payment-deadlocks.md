# F1302: a held payment deadlocked in the bindings

- **Found by** the outside test of proxies, before any release held payments.
- **How it showed.** Behind a proxy, an uploaded payment of 270 kB with no length hung until its timeout.
- **Cause.** The writer waited for bytes to leave, and the client for the body's end.
- **Fix.** `UploadProgress` knows that the body is held. `write` then does not wait for the link, nor does `until_uploaded` before `finish`.
- **Test.** crates/mobile/tests/test_proxied.py.
- **Cost.** Counting a held payment's writes does not show its progress. `watch_uploaded` does.
