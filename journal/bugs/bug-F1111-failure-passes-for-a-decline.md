# F1111: A server's failure in the middle of an upload passed for a success

The second outside test of clients showed it. Node and aioquic answered 202, got 0.3 of 5 MB, and failed.

**Cause.** The client took any reset or STOP_SENDING for a decline.

**Fix.** Only a code that reports no fault declines. Over HTTP/2 the client and the edge now share `has_declined`.

**Cost.** None is known. A failure after the whole body has arrived is still not seen.

**Test.** `other_servers::only_a_reset_that_reports_no_fault_declines_an_upload`, and `test_a_failure_in_the_middle_of_an_upload_is_no_success` in interop.

The interop test later failed once in CI. By reading, `Receiver::delivery` did not look for a failure that had come before the head was taken. It now does.
