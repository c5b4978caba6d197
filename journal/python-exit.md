# Why did Python abort at exit?

About one run in a hundred ended in `FATAL: exception not rethrown`.

A Rust thread woke the event loop through a ctypes callback. `call_soon_threadsafe` lets go of the interpreter's lock while it
writes to the loop's socket. In that moment the main thread can take the result, finish and begin to shut down. CPython then
ends any thread that asks for the lock with `pthread_exit`. That unwinds into tokio's `catch_unwind`, and glibc aborts.

A sleep of 0.3 s after that call and a slow shutdown make it happen every time (`tests/exiting.py`). The first try at that test slept on
the main thread too, which gave the other time to finish, and passed with the fault in place.

| Option | Verdict |
| --- | --- |
| An `atexit` handler that waits for callbacks and stops further ones | Handlers that were registered earlier run later, and their requests would hang. |
| A pipe for each event loop | No thread, but a late wake-up can write to a descriptor that has been reused, and Windows' loop cannot watch one. |
| **Rust queues wake-ups, and a Python daemon thread fetches them** | Chosen. That thread has no Rust frames on its stack when it asks for the lock. |

The cost is one more change of thread for each wake-up. It was lost in the noise of a busy machine: the median 100-byte
request took 668, 751 and 887 µs, alternating with 652, 949 and 790 µs for the direct callback.
