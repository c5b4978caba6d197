# F2741: A simulated edge served no TCP after a failed take-over

In one seed, a phone with no UDP never connected again. It looked like a fault of the client, but all three edges refused TCP.

**Cause.** An edge that has yielded has closed its TCP listeners. If its successor dies, the next edge inherits none, and must bind its own. `Builder::inherit` did that on real sockets, and returned early on a simulated network. Real edges never had the bug.

**Fix.** Both take one path.

**Test.** Any seed of the simulation that loses a successor at every edge, with a phone that has no UDP. That is rare, and it has no test of its own.
