# F1187: across the upgrade, a retry with a header such as `auth_type` got 403

The outside check of the record found it. It was never released.

**Cause.** Removing CGI's names from what backends get also took them out of the lock, which 0.4.0 had made with them.

**Fix.** The head keeps those fields aside, and the lock is made with them.

**Cost.** None.

**Test.** The row for `remote_user` in `callers::callers_who_differ_in_any_header_or_cookie_of_the_app_are_two`, which failed first.
