# A shorter manual

**Problem.** The manual had 32,800 words, against an aim of 22,000. Earlier cuts had shortened sentences and kept every fact, which left riddles such as "a rest is eight times the longest recent gap between writes".
A newcomer met *slot*, *doubt* and *take-over* before any page had said what they are.

**The rule.** A fact stays if a user can act on it, or if a peer needs it to speak the wire. Whole things went, and what stayed was put in plainer words, which often took more of them.

| What left | Where it is |
| --- | --- |
| Timetables, thresholds and buffer sizes | In rustdoc, at each constant. Nearly all were there already |
| The layout of tickets, and the keys of resets and tokens, which no peer reads | `crates/runtime/src/tls` |
| The explanations of QUIC's departures, 300 words | [conformance.md](../crates/quic/conformance.md#departures), which already listed them |
| The checker's rules, the lab's flags, the test cluster's verbs and `reconcile`'s checks | Each command prints them |
| The bindings' lesser calls | The generated code's comments |
| Why the assumptions are needed | [assumptions.md](assumptions.md) |

**Result.** Apart from the figures and the list of bugs, the manual went from 26,500 words to 20,000 by `wc -w`. **Its share of the aim was 18,900, so that is missed.**
`wc` counts each bar of a table as a word. Without such marks, it went from 23,700 to 18,000.

**Not done.** Turning every table into a list would have closed most of the gap, and saved a reader nothing. The promises' tests could have gone, for about 300 words, but they are how a reader checks a promise.
What is left beyond that is settings, wire formats, examples and rules of safety.

**What checking it found.** The admin port also serves `/purge` without authentication, which the table of settings left out. The table of verdicts lacked three statuses.
The example settings said that the client adds a key by itself, which it no longer does. A model did this reading, and no newcomer has tried the result.
