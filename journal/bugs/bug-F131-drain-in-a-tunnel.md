# F131: A drain ended before a phone had heard of it

The record tester found it. After a drain during a tunnel of 2 s, 14 to 20 of 40 POSTs that never ran ended as unknown.

**Cause.** The connection waited for its responses to be acknowledged, and not for its GOAWAY.

**Fix.** It waits for the whole control stream too.

**Cost.** One phone that is out of reach makes a drain take all of `drain_timeout`, or the silence limit if that is less.

**Test.** `drains::a_phone_in_a_tunnel_hears_of_the_drain_before_it_ends`.

**It opened again for longer tunnels,** as the price of [shorter drains](../navigator.md#drains). The answer to a write that the edge has taken is now kept through any tunnel within
`drain_timeout`. `tunnels::a_drain_keeps_the_answer_to_a_write_through_any_tunnel_within_its_limit` failed without that.

**What is left** is a write that the edge never saw, from a phone that misses the GOAWAY for over 3 s. Such a phone looks like an idle one that has vanished, so no drain can both wait for it and end with its last request.

**A [take-over](../take-over.md) does wait**, for all of `drain_timeout`. `shutdown::a_server_that_has_been_taken_over_serves_a_write_that_follows_a_long_tunnel` holds that.
