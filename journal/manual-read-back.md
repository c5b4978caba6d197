# Reading the manual back

**Problem.** Those who wrote the manual knew the code, so they could not tell whether a page is understood at its first reading.

**Method.** A reader that had never seen Larkwire read all 46 pages once, in the order of the index. Before it opened any source, it wrote down for each page what a user must do or may rely on, and each sentence that it had to read twice. It then looked up its doubts in the source, and rewrote those places. **The reader was a model.** No person new to the project has tried the manual.

**Result.** None of the 46 summaries turned out to be wrong. That is a weak test: each had only a sentence or two, and the reader judged them itself. The list of stumbles says more. Only 4 pages had none, and about 170 places were rewritten.

| Kind of misreading | Example | Remedy |
| --- | --- | --- |
| A pronoun or a missing subject | "It returns at once if no peer is left." | Name the subject. |
| A rule with its reason left out | "Leave room on each disk for a second copy of a shard." | Give the reason, or an example. |
| A word with two senses | *Guard*, *token*, *take over*, and a heading "Three ports" that meant ported configurations | Use another word, or define both senses. |
| One form for two things | 410 `completed` names a verdict, and 412 `wrong_ledger` a reason. | Say so beside the table of verdicts. |
| Two pages that seemed to disagree | `max_waiting` was "measured" on one page and 1,024 on another. | State it once, and link to it. |
| A loop of links | Two pages each sent the reader to the other for the steps of Patroni's upgrade. | Put the steps in the runbook. |

Four statements were wrong or incomplete:

- "Workers share nothing." They share the cache and the counts of rate limits.
- The outbox gave a 402 as its example of a refusal. A 402 is an answer, unless the route lists it in `refused_statuses`.
- The verdict `unknown` lacked the statuses 409 and 501.
- A payment on a lost shard was called "not processed". That is true only of the attempt.

**What reading did not find.** The command that backs SQLite up failed from its second run on, and left the first backup in place. Its test runs it once. Another model found that by following the runbooks with the program at hand.
