# F3326: a paid entry stayed first once its route had become a redirect

The outside test of clients and connectors found it.

**Cause.** The edge's `key_in_use` was taken for a doubt that time would settle.

**Fix.** The outbox asks for the entry's status, as that refusal says to.

**Cost.** None.

**Test.** `an_entry_whose_key_is_in_use_at_a_retired_route_is_asked_about`.
