# F3022: gRPC's UNAUTHENTICATED barred a key for good

The outside test of recorded faults found it. A call with an expired token was stored, and no setting could free its key.

**Cause.** `refused_statuses` knew only HTTP's statuses.

**Fix.** It takes `"UNAUTHENTICATED"`. 401 does not imply that, since many gRPC handlers pass the status on from a later call, and a route that lists 401 today would then charge twice.

**Test.** `settling::grpc::unauthenticated_frees_a_key_only_if_the_route_lists_it`.

**Cost.** The operator has to list it.
