# F78: `set_edges` with names was ignored for 10 s in an outage

The client tester found it. A waiting request failed although a healthy edge had been named.

**Cause.** Nothing told a search that was under way.

**Fix.** A search watches the list. A new edge starts its lookups, and its dials over QUIC and TCP, anew.

**Cost.** None.

**Test.** `reach::a_new_list_of_names_counts_at_once_in_an_outage`.
