# F129: Slow clients' responses were not charged

The stress tester found it. 200 slow HTTP/2 phones took an edge with a budget of 64 MiB to 133 MiB, while its gauge said 0.

**Cause.** A request's charge ended when h2 had taken its last bytes.

**Fix.** It ends when the last frame has left h2, or over HTTP/1.1 when hyper has flushed. The case takes a refused connection for a fault of its own,
so it was adapted: it counts refusals, and allows the budget where it allowed one and a half. It grows by 36 MiB, and by 120 with 0.2.0.

**Cost.** In that case only 32 of the 200 phones are let in.

**Test.** `memory::responses_that_wait_for_slow_clients_stay_within_the_budget`.
