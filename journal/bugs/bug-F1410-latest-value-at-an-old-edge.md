# F1410: over TCP to an edge up to 0.3.0, every latest value ends as unknown

**Open.** No fix has been built.

- **Found by** the outside test of proxies.
- **Cause.** F1305's fix wants `larkwire-upload` on the answer. These edges do not send it unasked, and do not name themselves over TCP. Taking their unmarked answers would take a proxy's pages too.
- **To try.** An edge of 0.3.0 marks its answer if the request has `larkwire-upload: tell`. Later edges then ignore a route's `streaming`, and an edge of 0.3.0 frames an early answer in pieces, which the client no longer reads. Edges of 0.1.0 and 0.2.0 have no such mark.
- **Test.** known-bugs/cases/record/latest_value_is_unknown_at_an_old_edge.py.
