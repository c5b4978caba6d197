# F137: A paused download was cut at 60 s

The stress tester found it. Over HTTP/1.1, a pause of 75 s broke a download on a route that allowed 10 minutes.

**Cause.** Linux applies `TCP_USER_TIMEOUT` to a live peer's closed window too.

**Fix.** The option is cleared once a response allows a longer pause. The socket's writes then have the response's limit.

**Cost.** On such a connection, a client that has gone is noticed by that limit or by the kernel's count of retransmissions, and no longer after 60 s.

**Test.** `pauses::a_download_may_pause_for_as_long_as_its_response_allows`.

That first form caused [F259](bug-F259-vanished-tcp-phones.md), whose entry has the present rule.
