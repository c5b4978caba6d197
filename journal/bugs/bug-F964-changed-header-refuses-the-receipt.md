# F964: A retry was refused its receipt if another header had changed

The outside test of double runs found it for 8 of 18 headers. **It is only partly fixed.**

**Cause.** Every header that the edge does not know counts as telling callers apart.

**Fix.** Five names with a published meaning no longer do, which covers the four that an app does not choose. An app's own, such as `x-location`, still count. Nothing tells them from a user's ID beside a shared key, and to guess would give receipts to strangers. A route names `caller_headers` for those.

**Test.** `callers::what_browsers_and_cdns_say_of_the_network_tells_no_callers_apart`.

**Cost.** 16 bytes in the record of a payment that has such a header.
