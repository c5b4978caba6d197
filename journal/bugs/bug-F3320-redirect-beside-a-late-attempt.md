# F3320: a payment that followed a redirect was charged twice

The outside test of clients and connectors found it. One attempt was late on its way to an edge with the old route. Another edge's
308 sent the app to a new host, and then the first attempt arrived.

**Cause.** An edge's redirect says only that the key has not run so far. The client passed it on although another attempt might
run.

**Fix.** A redirect is withheld like any other refusal while another attempt or call may have run. Two special cases are gone.
Having the edge bar the key would also bar it after a temporary redirect.

**Cost.** A resumed handle cannot follow an edge's redirect: its call ends as unknown, with that status.

**Test.** `a_handle_moves_neither_for_a_page_to_look_at_nor_while_another_attempt_may_run`, and the check of the call's machine
through every order of events.
