# What does a call cost in Kotlin, beside plain OkHttp?

`crates/mobile/test.sh time kotlin` sends one request at a time to one edge on loopback: through the binding, through the interceptor, and through plain OkHttp
over HTTP/2, in turns. With debug libraries on shared cores, a small GET through the interceptor took 1,257 µs and 1,360 µs of CPU, against 316 and 180.
With waits that park the caller's thread, it takes 483 and 343, against 273 and 156.
