# R12: Sizes of compact blocks showed how near two numbers were

It was on record from [the design](../compact-blocks.md). Beside an account number of 640000020, a guess that was 100 away took 3 bytes, and beside
660000000 it took 6. So a number in a normal field could be found by bisection.

**Cause.** A number went as its difference from a base that was taken from earlier ones. Two more choices went by the spread of the samples:
whether digits were an identifier, and whether hex was a time.

**Fix.** The base is always 0, and those choices go by each value alone. A number that never changes is constant text, like any whole token. The
format is the same, so earlier releases read it, and their own blocks still leak. Keeping differences for clocks was rejected, since an account
number can look like one.

**Cost.** Medians in bytes, by `larkwire sim` on `city` at 10% loss with a table of 4 KiB (the default for `surges`), and up to 20 phones:

| Traffic | Raw | Before | After |
| --- | --- | --- | --- |
| Rush hour | 1,508 | 34 | 38 |
| With minted IDs | 1,508 | 13 | 17 |
| `surges` | 1,679 | 31 | 34 |
| `flood` | 1,884 | 50 | 49 |
| Banking | 1,224 | 61 | 69 |
| Food delivery | 1,364 | 70 | 73 |
| Marketplace | 1,363 | 56 | 64 |
| Photo sharing | 1,164 | 56 | 64 |
| Scooter rental | 1,214 | 77 | 81 |
| Transit tickets | 1,212 | 39 | 46 |

The worst is 6.7% of its raw size. Three tests of sizes in `compact` allow 4 or 5 bytes more where there is a time.

**Test.** `lengths::a_near_guess_at_a_number_costs_the_same_as_a_far_one`.
