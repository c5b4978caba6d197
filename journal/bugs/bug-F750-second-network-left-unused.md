# F750 to F753: a working second network was left unused

The Python binding showed them before any release, on two TUN interfaces behind a NAT that could fade, rebind and die.

| Bug | Trigger | Before | Cause | Fix |
| --- | --- | --- | --- | --- |
| F750 | Wi-Fi is silent, and the edge restarts | Every request failed at its deadline of 75 s | A search dials only an edge that has answered a probe, and probes took the system's network | They take the app's networks, the second after a handshake's head start, and are metered |
| F751 | Cellular was dead for two minutes, and then Wi-Fi dies | 33 s for each request | A path that had failed waited up to 64 s for its next try | It does not wait while the main path is failing |
| F751 | Cellular is handed over anew in a tunnel, and only it comes back | An open write ended as unknown after 75 s | Its validation lapsed, which used up the last path ID. More come only by a path that works | A new path is not given up while the main one is failing |
| F751 | Wi-Fi was dead for two minutes from the launch | Tiles stayed on cellular for 37 s more | The same wait | It is at most 8 s for the preferred network |
| F752 | An interface appears after it was listed | The connection never used it | The same list counted as no news | Any list and `network_changed` ask it for a socket again |
| F753 | Any dial or probe on two real sockets | The first packets were lost. So the fix of F750 passed in virtual time, and sent no probe at all on real sockets | tokio takes a new socket for full, and one of two that is full drops its packet | The system is asked before tokio |

**Not taken.** Moving the one path to and fro, as just after a handshake, would need no path ID. But it would show one connection ID on both networks in every tunnel.
So if a network is withdrawn and handed back twice while the other is dead too, the old connection has no ID left for it, and only a new one can use it.

Believing a stateless reset from the second path would cure only a restart, and not a dead edge. It would also let a balancer that sends that path elsewhere end a connection that Wi-Fi may yet save.

**Tests.** The last six of the client's `two_networks`. All but the one about the cap failed before, as did `real_sockets_send_as_soon_as_they_are_open`.
