# How a retry names its ledger and its age

Superseded by [ledger-format-2.md](ledger-format-2.md) for undated keys and for SQLite.

A ledger that does not know a key cannot tell a new payment from one that it has expired, or that ran on another
ledger. So a retry has to say where and when it began. Phones' clocks are hours off and are changed by their owners.

| The retry sends | Fails when |
| --- | --- |
| The phone's time of first send | The phone is fast: an expired key looks recent and runs again. A slow phone can never pay. |
| Its age, by the phone's clock | The clock is set back between attempts. A monotonic clock does not survive the reboot that a stored handle must. |
| The ledger's own identity and clock, as last seen before the first attempt | Never unsafely. An old reading only shortens the time for retries. |

The ledger's first interface took an age. We changed it to the third form, the *stamp*, before either end used it. A
key is settled no earlier than its stamp, so "absent, and stamped before the expiry horizon" covers every key that may
have been forgotten. This was reasoned and tested, and there was nothing to time.

## Getting a stamp

The first plan put the identity in SETTINGS alone. That fails three ways: TCP has no such settings, an edge that starts
during a ledger outage has nothing to announce for the life of its connections, and an identity can change under an open
connection. So SETTINGS are the free path, an OPTIONS request is the general one, and every `stale` answer carries the
current stamp.

A client may swap a stale stamp for the new one only if no attempt can have run *and* the app holds no copy of the
handle. The second condition is easy to miss: the app stores a handle for ledger A, the client moves it to B and pays,
the app crashes and resumes the stored copy on A.

## A key counts on every route

A route could have opted out of the ledger altogether. But a client retries an unknown POST because the *edge* announced a
ledger, and cannot know the routes. So opting out only admits requests without a key. That is now the default: see
[what-is-a-payment](what-is-a-payment.md).

## A wrong guess

A test expected a 25-hour-old stamp to be refused by a new ledger, and the payment ran. The ledger was right: it compares
with what it has expired, which was nothing. The test now lets a real key expire and checks that its retry is refused.
