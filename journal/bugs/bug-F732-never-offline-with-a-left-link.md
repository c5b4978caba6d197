# F732: A phone in a tunnel was never offline

The whole ride hung in 2 of 54 runs, waiting for the rider to be offline. The rider's only request was its stream.

**Cause.** Only the link for new requests could make the client offline. If the client had moved to another edge, its stream stayed on the old link, and the new one was idle.

**Fix.** A link that was left counts too, once it is silent and nothing else has answered for 2 s.

**Cost.** None known.

**Test.** `OkHttpLiveTest.kt`: "a phone is offline in a tunnel although its only stream is at an edge that it has left".
