# F379: The retry of a nested multipart body got 422

It was left by the fix of [F347](bug-F347-multipart-retry-gets-422.md). An OData batch that was built again had a new inner boundary.

**Cause.** A part's headers and content counted as they were written, unless the content was JSON.

**Fix.** A part that is multipart is read as the body is, to three levels, and its type counts without its boundary.

The parts of a `multipart/form-data` body are left as they were. 0.2.0 read forms too, and a new meaning would miss its records and its notes of redirects.
So a form that nests a multipart body must still keep that one's boundary, and that part is open.

**Cost.** Each level reads its bytes once more. Not measured.

**Test.** `retries::a_multipart_body_within_a_part_may_get_a_new_boundary_too`, which also sends 2,000 levels.
