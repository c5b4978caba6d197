# F205: An edge kept the ledger's old certificates

The second operator tester found it. After a renewal and a reload, payments stopped at the next reconnect.

**Cause.** The files of the ledger's URL were read once, at the start.

**Fix.** Each new connection reads them, so no reload is needed. That covers gatherers too.

**Cost.** A read of the files, or of the system's CAs, for each connection. Not measured. A connection that is made in the middle of a renewal fails,
and is tried again.

**Test.** `tls_files::a_new_connection_reads_renewed_certificates`.
