# F3161: An idle worker of a killed Python app kept the outbox `Busy`

The outside test of clients showed it, with a process pool that forked during `send`.

**Cause.** A child inherits a lock's descriptor, and `flock` lasts while any process has that.

**Fix.** A handler points each lock's descriptor at `/dev/null` in the child. Locks from `fcntl` are not inherited, but they end when the process closes any descriptor of the file, which could let two senders in.

**Cost.** Two unsafe calls. A fork still shares a lock that is taken at that very moment, or beyond the first 256 that are held.

**Test.** `test_outbox.py`: "a fork keeps no lock once its sending parent has died".
