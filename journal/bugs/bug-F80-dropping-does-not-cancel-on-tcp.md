# F80: Over TCP, dropping a response did not stop its upload

The client tester found it. All 300 kB reached the backend after the app had dropped the response.

**Cause.** The response had no hold on hyper's upload task.

**Fix.** The response's body owns that task. It lets it go on only if the response has ended, as over HTTP/3.

**Cost.** None.

**Test.** `wires::dropping_a_response_stops_its_upload_unless_it_has_ended`.
