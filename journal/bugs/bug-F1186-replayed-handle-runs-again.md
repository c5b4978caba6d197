# F1186: a handle that got its receipt by replay was charged again under another login

The outside check of the record found it, on a per-user host with the app's own key.

**Cause.** Only a handle's first claim left the note that leads its later attempts to that user's row.

**Fix.** Any attempt that hears of its payment leaves the note, as with a replay or a doubt.

**Cost.** One more write for each such answer, on per-user hosts with the app's own keys.

**Test.** `scopes::a_handle_runs_for_one_user_only`, whose new part failed first.
