# F359: `larkwire request | head -1` cut its upload and exited with 0

The third client tester found it. The backend read 65,536 of 30,000,000 bytes.

**Cause.** A closed output counted as success, and dropping the response reset the upload.

**Fix.** After a write with a body, a response with a length is read to its end. With any other the command says that the upload may be cut, and
exits with 4. `AfterUpload` was rejected, since it would fail an echo of over 64 MiB.

**Cost.** That exit code also comes when the upload had arrived.

**Test.** `request::a_closed_output_is_no_success_while_it_can_cut_an_upload`.
