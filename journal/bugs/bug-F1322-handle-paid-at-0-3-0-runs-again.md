# F1322: A handle that had paid at 0.3.0 ran again under another login

The outside check of a record under load found it, after `migrate --per-user`, with the app's own key.

**Cause.** Rows of format 1 have no note that leads from a handle to them.

**Fix, test and cost.** Those of [F1185](bug-F1185-handle-paid-at-an-earlier-release.md), whose search by the secret covers these rows too.
