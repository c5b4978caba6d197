# F3480, F3481: two tests failed now and then, on a loaded machine

A full run of CI beside other work showed both.

**F3480: a rewind never came.** `a_former_primary_takes_a_copy_if_the_wal_that_its_rewind_needs_is_gone` had failed once before, and its logs were lost. This time they showed "giving up this disk" 0.1 s before the server took connections. The test disables the node's guard, so that the rewind is reached. But a start that takes over 4 s launches a second guard, `larkwire-guard launch`, which rightly gave the disk up, and the node took a copy. The product was right. The test's set-up now disables both, and its limits and checks are unchanged.

**F3481: a page got no head for its write.** Over HTTP/2 the reset of a broken event stream followed its head at once, and Chromium failed the `fetch` when it read both together. The write ran once. The reset now waits until half a second after the head, as over HTTP/3. A first version also watched for the client's own reset. h2 refuses that watch once a head is sent, so the wait ended at once, and two tests failed.

**Cost.** A third party's streamed write that breaks within half a second of its head hears of that up to half a second later.

**Tests.** The two that failed. The second is `test_a_post_whose_answer_breaks_off_runs_once_and_its_page_sees_a_head`. Neither failure could be made to repeat at will.
