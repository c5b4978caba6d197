# F1334: the refusal of a proxy's error page passed for a write's verdict

- **Found by** the outside test of phones. 0.4.0 has it.
- **How it showed.** With `balancers_send_writes_once`, and an `error_page` that nginx fetched from the edge, a POST that had run was sent again or called not processed. An OkHttp app paid twice.
- **Cause.** nginx fetches the page with a GET, and passes its headers on. The edge put `larkwire-once` on that GET's refusal, though the operator's word is only about writes.
- **Fix.** No answer to GET or HEAD has that header. The fix is in the edge, so it covers phones of 0.4.0.
- **Test.** `relays::that_word_does_not_make_the_refusal_of_an_error_page_a_writes`.
- **Cost.** A read that such an edge turns away ends as unknown, as behind any other proxy. It is still retried.
