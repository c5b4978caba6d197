# F88: Overlapping runs of the Kotlin sample charged twice

The bindings tester found it. One run ended as not processed and cleared the storage, while the other was still sending the stored
handle.

**Cause.** A parsed handle shared nothing with the prepared one. The sample also let two runs each prepare a handle, and cleared
the storage after a receipt.

**Fix.** A prepared handle counts its sends and the copies that its process parses. With more than one, its first send cannot end
as not processed. The sample keeps one handle with its order and never clears it.

A mutex around the old sample would be worse: the second tap would wait, find the storage cleared, and pay again.

**Cost.** The sample always resumes, so it shows a refusal as pending.

**Test.** `SampleTest.kt`, which compiles the sample out of the manual.
