# F308: A retry with another `content-type` missed its redirect

The tester of the payments' fixes found it. The same bytes, sent once as a form and once as text, got 422, or ran again after a
redirect to another host. The fix of F267 brought it back.

**Cause.** A retry is one with the same meaning or the same bytes, but a redirect was noted only under the meaning.

**Fix.** It is noted under both.

**Cost.** One more read for a key that the client has not just drawn, and one more row for a redirect.

**Test.** `redirects::the_same_bytes_are_redirected_again_under_another_content_type`.
