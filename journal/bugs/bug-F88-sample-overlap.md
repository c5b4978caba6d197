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

## The same in Rust

A prepared request knew only whether it had been sent before, and looked once, at its start. So its first `send` ended as not
processed while a `resume` of the stored handle, or a clone of the request, ran the payment. We found that by reading. The request
now counts the calls that take its handle, the client tells it of each `resume` of its key, and a call looks at the count whenever
it decides anything. Another client or process cannot be seen: an outcome speaks for the calls of one client.

`payments::a_first_send_is_not_called_unprocessed_once_another_call_has_taken_its_handle` and
`a_send_that_follows_a_resume_of_its_handle_is_no_first_send` fail without it.
