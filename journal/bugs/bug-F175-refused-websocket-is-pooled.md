# F175: A refused WebSocket's connection was pooled

The trust tester found it. The backend had stopped reading it, and another client's GET hung there.

**Cause.** An upgrade took a new connection, but was not its last.

**Fix.** It is now, whatever the answer.

**Cost.** None known.

**Test.** `strangers::a_connection_on_which_an_upgrade_was_refused_carries_no_other_request`.
