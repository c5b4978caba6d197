# F280: an edge of 0.2.0 called a redirect that had not run `replayed`

The second operator tester found it, in a mixed fleet. The app forgot its handle, as the manual says, and paid again. No release
has it alone.

**Cause.** A named redirect was a settled row at the key's own address. Only its annex said that nothing had run, and earlier
releases do not read that.

**Fix.** A named redirect is a note, where and as 0.2.0 keeps its own ([F267](bug-F267-copies-after-a-redirect-get-422.md)).

**Cost.** Until they are upgraded, edges of 0.2.0 treat such a request as they treat their own, with F41 and F156.

**Test.** `redirects::a_redirect_leaves_the_keys_own_address_to_the_payment`. The script passes, with a real edge of 0.2.0.
