# F486: HTTP/2 refusals took more memory than they were charged

`responses_that_wait_for_slow_clients_stay_within_the_budget` failed once on a busy machine. In twelve more runs the process grew by 32,536 to
32,788 KiB, against a limit of 32,768, while the server had charged 28,700. So it had been passing by a hair.

**Cause.** 5,845 refusals waited in h2 for clients that read nothing. Each took about 2.4 KiB with its head, and a stream was charged 1.5.

**Fix.** A stream is charged 2.5 KiB. In six runs the process grew by 28,440 to 28,900 KiB, with 29,100 charged. The test is unchanged.

**Cost.** A client that reads nothing is closed sooner when memory is short: 4 of the test's 25 are.
