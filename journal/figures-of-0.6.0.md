# The figures of 0.6.0

The manual's headline was still 0.4.0's, from a link with no MTU, and many other figures were single runs on busy machines. So they were measured again, on seeds that were new and chosen beforehand. [performance.md](../docs/reference/performance.md) has the commands and the medians.

## Waits beside the peers

Commit 596d8a70 and 0.5.0 (23a23d1e) ran in turn, three times each, on 32 cores of an AMD EPYC of family 25. Each shared its turn with half of the peers, and every stack met the seeds 961 to 963. No answer was wrong. [headline.csv](../bench/plot/headline.csv) has every run of whole trips.
