# Simulated tests that repeat

**Problem.** `rough_trips` failed once at seed 23, and then passed 24 runs. Its seed chose the faults and the link's losses, and nothing else. It missed the system's randomness (connection IDs, jitter, the choice of edge, keys and so the lengths of signatures), the order of hash maps, the branch that `select!` tries first, and the wall clock, by which a busy machine looks like a phone in deep sleep.

**Options.** A seed in the client's and the server's builders would put a way to weaken randomness into the product, and reach neither ring nor tokio. tokio's own seed needs an unstable build. Neither was built. Instead the test programs stand in for the C library's `getrandom`, `syscall` and wall clock, as the `virtual_time` tests do for clocks. That changes no product code and no test.

**Result.** Two plays of six trips send the same bytes at the same times, which a test checks. That needs a process for each test, as nextest gives, since tokio counts its runtimes into its seed. The default luck is 0, and was not chosen. `LARKWIRE_CHANCE` sets another, and a failure repeats with it.

**What it found.** The usual 150 trips passed with 90 kinds of luck, so rerunning the test would have shown nothing. Seed 23 alone, 3,000 times, and 12,000 new trips showed [F1365](bugs/bug-F1365-end-of-a-long-outage-is-noticed-late.md) and [F1366](bugs/bug-F1366-suspension-taken-for-a-round-trip.md). With both fixed, 2 of the 12,000 fail. Trips 2438 and 4693 suspend a request for 74 and 68 s of its 75, so its deadline comes before the test's limit.

**Property tests** drew new cases in each run, so one could fail a change that had nothing to do with it. `.cargo/config.toml` now sets `PROPTEST_RNG_SEED`, which the environment overrides.

**Cost.** A run no longer tries new luck by itself. And a change to the code deals the luck anew, so a rare fault can still first show in another's change, though it then shows every time.
