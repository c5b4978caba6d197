# F1186: a handle that got its receipt by replay was charged again under another login

The outside check of the record found it, on a per-user host with the app's own key.

**Cause.** Only a handle's first claim left the note that leads its later attempts to that user's row.

**Fix.** Whatever tells a handle of a payment leaves the note: a replay, a doubt or a question for its status.

**Cost.** One more write for each such answer, on per-user hosts with the app's own keys.

**Test.** `scopes::a_handle_runs_for_one_user_only`, whose new part failed first.
