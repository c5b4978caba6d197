# Only the backend's own record frees a key (replaced by [freeing-by-attempt.md](freeing-by-attempt.md))

`reconcile` first freed the keys that an export lacked, and then those for which the manual's query said `ran` false. That query made false of any miss, so absence still freed.
Outside tests charged twice in that way three times: with escapes and parameters (F1134), upper case (F1176), and a spelling that an earlier release had not kept (F1177).

| Option | Why not |
| --- | --- |
| Free only the forms of key that no query can miss | Built, and it failed twice. The ledger cannot know how a backend stores a key. |
| A query that folds case and quotes | The same guess, in the operator's hands. |
| Demand the ID of the backend's row | An outer join gives `NULL`, `0` or `#N/A` for a miss, and each could be an ID. The row may also be an earlier attempt's. |
| **Demand the time at which the backend recorded the failure** | Chosen. No filler for a miss is a time between the claim and now, and it ties the record to this attempt. |

The check of spellings is gone. A backend whose clock is behind the edge's may have a true failure refused, which errs on the safe side.

A payment that never reached its backend has no record, and is no longer freed in bulk. The backend can record it as failed, with the code that reads its keys, or an operator can use `resolve`.
An export that invents the time is the operator's own word, as `resolve` is.

The first version compared whole seconds, and its query hid open rows. [F1188](bugs/bug-F1188-earlier-failure-frees-a-later-doubt.md) has the repair.
