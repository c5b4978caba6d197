# F96: Requests hung after a fork

The bindings tester found it. A `multiprocessing` worker's request never ended, even at its deadline.

**Cause.** The child inherited the runtime without its thread. The new test also showed that children minted the same IDs.

**Fix.** The runtime, the queue of wake-ups and each client's connections are made anew in each process, and the parent's are
never touched or dropped. A client is built on a new thread, which has a fresh random generator. An inherited `Call` fails at
once.

**Cost.** A system call for the process ID at each use. Not measured.

**Test.** `test_lifetimes.py`: the class `Fork`.
