# F1310: Varnish stored a coded response, and gave its gzip to an app that never asked

The outside test of proxies found it, with a backend that sends `surrogate-control`.

**Cause.** Varnish heeds that field in place of the edge's `no-store`. And `vary` lacked `larkwire-codings`, on which the response depends.

**Fix.** On a coded response, any `surrogate-control`, `edge-control`, `*-cache-control` or `x-accel-expires` now forbids storing. We did not remove them, since that would
lift a backend's own ban at a proxy that ignores `cache-control`. `vary` names `larkwire-codings` wherever it names `larkwire-end`, and the client takes both out.

**Test.** `relayed_codings::no_field_for_proxies_lets_them_store_a_coded_response` and `a_coded_response_varies_by_the_phones_codings`.

**Cost.** The app does not see the backend's values of those fields on a coded response.
