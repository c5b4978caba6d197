# F3159: a download that its app had paused for over 75 s could not go on

The outside test of the client library found it.

**Cause.** The stall limit began at a poll, and ran on while the app did not poll again. The bindings always poll once ahead.

**Fix.** A long download ticks each second while it waits. The time by which a tick is missed is added to the limit.

**Cost.** A timer for each wait of a long download.

**Test.** `an_apps_own_pause_is_no_stall`.
