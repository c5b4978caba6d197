# R35: A policed upload never moves to TCP

It is entry 35 of [the recorded bugs](../recorded-bugs.md), from [waiting](../waiting.md). The upload crawls, however much faster TCP would be. **It is open.**

**Cause.** The client notices that UDP is policed only in what it receives.

**No fix was tried.**

**Test.** The case `leads/policed_upload_stays_on_udp.py`, expected to fail.
