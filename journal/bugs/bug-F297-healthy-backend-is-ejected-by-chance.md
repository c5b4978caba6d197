# F297: A healthy backend was ejected by chance

The audit found it. Three backends were alike, and failed 17% of requests at random. One was left out for 8 s.

**Cause.** The margin for chance came from the rate of the luckiest peer, as if that were exact. It could rest on three requests.

**Fix.** The two rates must also be 4.2 standard errors apart, by their pooled rate and the weights of the requests behind each.

**Cost.** By arithmetic, a backend and its peer must have had 18 requests between them before either is ejected for errors. Chance can still eject one, as with any
rule that looks at a sample.

**Test.** `outlier::tests::equal_backends_that_often_fail_stay_in_from_the_start`. At 17%, 6 of 1,000 starts had an ejection before. It allows 2.
