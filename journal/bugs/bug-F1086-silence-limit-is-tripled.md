# F1086: An app's silence limit was not kept in a second outage

A fault test under load found it. 1,581 of 1,705 requests outlasted a limit of 10 s.

**Cause.** After a stall the limit grew up to threefold. That dates from when every client had one by default.

**Fix.** The limit is what the app has set.

**Test.** `changing_links::an_apps_silence_limit_holds_in_a_second_outage_too`, which replaces a test of the tripling.

**Cost.** An app that sets a short limit fails more requests on a link that stalls.
