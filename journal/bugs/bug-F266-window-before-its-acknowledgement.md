# F266: OkHttp 3.13 got FLOW_CONTROL_ERROR on new connections

The fixer of F241 saw it, with no interceptor. On a busy machine it hit 242 of 1,000 POSTs of 200 kB, each on a new connection.

**Cause.** The server announces a stream window of 96 KiB, but h2 enforces the default of 65,535 bytes until the client has
acknowledged that. A hand-written client that sends the 96 KiB before its acknowledgement fails every time. OkHttp 3.13's frames
were not captured, but this fix ends its failures.

**Fix.** The layer in front of h2 gives it an acknowledgement right after the client's first SETTINGS, and drops the real one. Then 0
of 1,000 failed. Announcing the default window would also have done, but with a third less in flight for every upload over TCP.

**Cost.** None is known. The server sends SETTINGS only once.

**Test.** `settings::the_announced_window_holds_before_and_after_it_is_acknowledged`, in the `pressure` suite.
