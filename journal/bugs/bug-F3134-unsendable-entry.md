# F3134: the outbox stored an entry that the client could never send

The outside test of the client library found it. It held up all later entries.

**Cause.** `enqueue` did not check the head as the client does, and only an edge's word could end an entry.

**Fix.** `enqueue` does, and limits the head to 48 KiB. Such an entry of format 1 ends as refused once the client has turned it
down.

**Cost.** A head of 48 to 64 KiB is no longer stored.

**Test.** `no_credential_reaches_the_disk_and_what_could_never_be_sent_is_refused`.
