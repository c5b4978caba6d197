# F1240: The Swift and Python samples bypassed a VPN

The reading of the manual's limits found it. An app that copied either sample sent its traffic past the user's VPN.

**Cause.** They handed `set_networks` the physical interfaces whatever the system's path was. Only Android's sample checked.

**Fix.** They pass no networks while the path has an interface that they do not know. The library itself still makes no check.

**Cost.** One network while a VPN is up.

**Test.** None in the suites. The Swift sample has not been compiled.
