# F48: a status query gave one user another's response

The payments tester found it. The users shared an API key, and logged in by the query.

**Cause.** A status query has no request to compare, and was still given the whole response.

**Fix.** It gets the response only by the retry secret, or on a route with `user`. Otherwise it gets 410 with the reason
`withheld`.

**Cost.** A third-party client has to send the request again to get its response.

**Test.** `callers::a_status_query_gets_a_response_only_with_the_retry_secret`.
