# F1263: a handle that got its receipt by a status query ran again under another login

The outside test of double runs found it. F1190's fix had opened it again.

**Cause.** A query was trusted with the receipt, but not with tying its handle.

**Fix.** That of F1191: a handle that has shown nothing gets `taken`. Resuming it gives the receipt and the tie together.

**Test.** `logins::each_handle_hears_of_one_payment_whoever_is_signed_in`. The case took the query's receipt for granted, which F1191 forbids. It now resumes after `taken`, and still fails if a handle that has a receipt runs again.

**Cost.** As F1191. A handle that was only told `taken` is like one that never asked: it runs for whoever resumes it first.
