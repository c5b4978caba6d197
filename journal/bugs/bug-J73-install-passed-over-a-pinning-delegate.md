# J73: `install` switched off a URLSession's pinning delegate

A reading of the manual found it. It needs an Apple system, since Linux's Foundation asks no delegate about trust.

**Cause.** A protocol makes its own connections, so the system raises no challenge for them.

**Fix.** As in OkHttp, Larkwire takes no request whose trust it cannot keep. If the session's or the task's delegate takes challenges and the client has no pins,
the request is left to the system, and a payment is refused. Asking the delegate would need a protection space with a `SecTrust`, for which Foundation has no public initializer.

**Cost.** A delegate that takes challenges only for passwords counts too. Its app needs `Config.pins` to use Larkwire. Those pins are not compared with the delegate's, which cannot be read.

**Test.** `UrlSessionTest.swift`: "a delegate that decides on trust is passed over only for a client with pins". A marker protocol stands for such a delegate there.
The two lines that find one on Apple's systems have never been compiled or run.
