# F104: After an NTLM login, a stranger was answered as that user

The reports tester found it. A backend that logs in the connection answered the next client, which had no credentials, with the
first one's account.

**Cause.** Connections were pooled whatever they had carried.

**Fix.** A request with NTLM, Negotiate, Kerberos or PKU2U credentials takes a new connection and is its last, over both
protocols.

**Cost.** A login of several steps cannot succeed. It did before only while no other request took the connection.

**Test.** `strangers::a_connection_that_has_seen_a_login_carries_no_other_request` and `nor_does_one_over_http2`.
