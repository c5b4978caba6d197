# F662: a long HTTP/2 body could stall for good after its window shrank

CI found it before any release, as a timeout of OkHttp's upload of 300 MB. With curl on a busy machine, 2 of 12 such uploads hung.

**Cause.** h2 announces released credit only once that is half of what the peer has left, and tests this only when credit is released. After a window had halved twice,
the credit that h2 kept back was more than the new size. So we released no more, and h2 never looked again.

**Fix.** Every read calls h2, even with nothing to release.

**Test.** `a_body_ends_however_its_window_grows_and_shrinks` stalls on its first seed without the fix. It needs a fitful sender: two forms with a fitful reader passed on the old code, as the peer then has no credit left.
