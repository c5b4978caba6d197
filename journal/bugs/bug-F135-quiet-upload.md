# F135: A quiet HTTP/3 upload was reset at 60 s

The stress tester found it. It happened to gRPC streams, and on a route that allowed 10 minutes.

**Cause.** The transport had the default `body_timeout` until the response's head. Responses that were whole in memory kept it for good.

**Fix.** Once a request is routed, the edge lifts the transport's limit, since it times uploads itself. Every routed response carries its route's
limits.

**Cost.** One more extension on each response, which was not measured.

**Test.** `route_limits::an_http3_upload_may_be_quiet_for_longer_than_the_default_limit`, which takes 63 s.
