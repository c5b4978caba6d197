# A link's first loss

**Problem.** With no fault, the slowest offers on `city` took 0.7 to 1.3 s. A small message gets no early copies on a link that has lost nothing, and a push to a resting phone gets none
even on a young link, since each copy would keep its radio awake. It had two single copies once its acknowledgement was overdue. A run of three losses took all three packets, and the rest was left to probe timeouts,
which are long on a connection with few samples.

| Option | |
| --- | --- |
| Early copies for every push | They cost every phone on a good link, for each offer. Not built |
| A shorter probe timeout | It would be a guess on few samples, and probes would still go two at a time. Not built |
| **Overdue copies in groups of four** | Nothing more is sent until an acknowledgement is overdue. Once the link has shown a loss, early copies take over |

In virtual time, on `clean`, a small request whose first packets are lost in both directions takes:

| Lost each way | Single copies | Groups of four |
| --- | --- | --- |
| None | 130 ms | 130 ms |
| 4 | 896 | 402 |
| 8 | 1,779 | 749 |

Of 1,100 offers through a drain on `city`, the slowest went from 801 to 608 ms. That is one run. Their p99 did not move (246 and 253 ms), since it is the first overdue copy.
