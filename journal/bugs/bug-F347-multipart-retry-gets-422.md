# F347: A retry of a `multipart/mixed` payment got 422

The core tester found it. That type is OkHttp's default, and each build of a body has a new boundary. 0.2.0 has it too.

**Cause.** Only `multipart/form-data` was read.

**Fix.** Every multipart type is read, and all but forms keep the order of their parts. A redirect that 0.2.0 noted is also looked
for under the body as written.

**Cost.** One more read for such a body. Across the upgrade such a retry must still have the same bytes.

**Test.** `retries::any_multipart_body_may_get_a_new_boundary_but_only_a_form_a_new_order`.

The first fix only read that address. The tester of the payments' fixes showed that an edge of 0.2.0 then missed a new note, and ran
the retry. Notes are now written there too (`redirects::a_multipart_redirect_is_also_noted_where_0_2_0_looks`).

A new boundary within a part was [F379](bug-F379-nested-multipart-retry.md).
