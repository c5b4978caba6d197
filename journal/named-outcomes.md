# An outcome belongs to its call or handle

**The problem.** In OkHttp, an interceptor before Larkwire's can end a payment's call with the failure of another, and no code of Larkwire's then runs. The app read `NotProcessed` for a payment that had run ([F999](bugs/bug-F999-earlier-interceptor-denied-a-payment.md)).
`Unguarded.java` searched stacks and dispatchers for such an interceptor, and missed other threads and failures that were kept from earlier.

**The design.** The app names what it asks about: `outcomeOf(handle)`, `outcomeOf(call)` or `outcomeOf(id)`. A failure holds the record of the call that concluded it, and says `NotProcessed` only for that call's names.
The record is asked when the app reads the failure, so one that an interceptor kept while a retry ran says unknown. `CallId` is for Retrofit's suspending methods, which show no `Call`.

What to do with `outcome`, which names nothing, was the hard part. These were weighed by reading:

| Option | Why not |
| --- | --- |
| Leave it, beside `outcomeOf` | Every app that follows 0.5.0's manual keeps the bug. |
| Remove it | No such app compiles. |
| Always unknown | Safe, but an app that never pays loses `NotProcessed` for nothing. |
| Unknown while a handle is reachable | The payment's handle can be collected between the throw and the read. |
| **Unknown once the process has had a handle, or has sent a write from behind another interceptor** | Chosen. Those are the only calls that a foreign `NotProcessed` can be false of. It is deprecated, since it changes in mid-run. |

The exception's `cause` follows `outcome`, because apps search causes.

**Gain.** A write that fails inside another client's interceptor is `NotProcessed` again, where the stack search made it unknown.

**Test.** `OkHttpOutcomesTest.kt`. Every `fetch` of the Kotlin suite also checks that `outcomeOf(call)` is the call's own outcome.
