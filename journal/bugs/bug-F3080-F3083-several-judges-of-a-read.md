# A write in the form of a GET ran twice

The check of recorded limits found that the client repeated a GET with `x-override-method: DELETE` (F3080). The outside test of
clients found that it repeated `?_method=DELETE` after a plain server's GOAWAY (F3083).

**Cause.** The client, the server, early data and the edge each had their own list of what makes a GET a write. Some asked only
for the method.

**Fix.** `Effect::of` is the one judge, and a request's profile carries its answer. So a browser's write in that form now also
gets a head before any reset.

**Cost.** A pass over the names of each request's fields.

**Test.** `a_get_with_a_key_or_another_method_is_not_sent_again_once_it_may_have_run`,
`a_goaway_has_no_write_in_the_form_of_a_get_sent_again`.
