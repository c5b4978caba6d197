# F1301: an app got gzip that it never asked for

- **Found by** the outside test of proxies, before any release had the end mark.
- **How it showed.** Behind Caddy, Varnish or nginx's `gunzip`, a chunked response reached the app still compressed.
- **Cause.** These proxies ask for gzip themselves, and cannot undo it under the end mark.
- **Fix.** Only codings that the phone reads go under the mark. The client copies its `accept-encoding` to `larkwire-codings`, and the edge offers the backend only what both phone and proxy accept. It does not restore the phone's list, since a cache files the answer under the proxy's.
- **Test.** `relayed_codings::only_codings_that_the_phone_reads_are_offered`.
- **Cost.** Such a response is uncompressed between edge and proxy. If its backend compresses unasked, it has no mark.
