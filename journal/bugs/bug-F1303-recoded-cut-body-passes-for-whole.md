# F1303: a cut response with a length passed for whole once a proxy compressed it

- **Found by** the outside test of proxies.
- **How it showed.** Behind HAProxy 2.6 or Caddy 2.6 with compression on, half of a body came as a clean 200.
- **Cause.** The length was the body's only proof, and a proxy that compresses drops it.
- **Fix.** For a phone that asks for end marks, a response with a length names a coding, `identity` if it has none, and says `no-transform`. [End marks](../end-marks.md#recoding-f1303-f1309) has the options.
- **Test.** `relayed_codings::proxies_may_store_a_response_with_a_length_but_not_recode_it`.
- **Cost.** No proxy compresses for these phones, nor for another client that gets the same entry from its cache. The backend can.
