# One client's errors ejected all but one backend of a sticky pool

The outside test of the gateway found it. One client asked 20 times a second for a page that always gives 500, and three of four healthy backends were out within 3 s.

**Cause.** Backends are compared as if they got like traffic. In a sticky pool a client's errors, and its slow requests, follow it from backend to backend.

**Fix.** After a failed or slow request, a client's requests do not count at that backend until two other clients have had the same (`complaints.rs`).

Three other ways were weighed, and not built. A limit on ejections still moves half of the clients, and keeps in backends that do fail. Asking that several clients have errors is met by any background of errors. One vote for each client in each period adds up at a quiet backend.

**Cost.** A sticky backend with fewer than three to five active clients is not ejected for its statuses or waits. Its probes still count. Each answer in a sticky pool takes one short lock.

**Test.** `standing.rs`: `a_sticky_pool_ejects_a_backend_for_many_clients_errors_and_not_for_one_clients`.
