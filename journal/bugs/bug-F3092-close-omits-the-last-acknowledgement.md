# A take-over failed an upload that had been answered whole

The check of recorded limits found it. The last acknowledgements were lost, and the app got an unknown outcome beside a whole 200.

**Cause.** The edge closed, and its close acknowledged nothing. Only a client's did.

**Fix.** A server's close carries an acknowledgement too.

**Cost.** A few bytes in each close.

**Test.** `a_servers_close_acknowledges_the_upload_that_it_has_read`.
