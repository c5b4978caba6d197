# F1525: over TCP to an edge up to 0.3.0, a receipt that is too long to store is lost

**Open.** No fix has been built. The outside test of the clients and bindings found it. A phone of 0.4.0 gets the receipt.

**Cause.** These edges do not name themselves over TCP, and mark no answer to a payment. The client doubts the 200 and asks again.
The ledger has not kept the response and says `completed`, so the payment ends as unknown. It has run once.

## Two runs that look the same

In the first, the phone reaches the edge through a balancer that passes TLS through, and gets the receipt. In the second, an HTTP proxy times out
while the backend works, and answers with a page of status 200, or with the answer of a spare backend that ran the payment again.
Both times the phone has an unmarked 200 and then `completed`, which carries neither the status nor a digest of the response.
Handing the 200 over is right in the first run and a wrong answer in the second. Unknown is true of both, so it stays.

## Ways that were weighed, from the code of each release

| Way | Why not |
| --- | --- |
| Take an unmarked success once the ledger says `completed`, if it is longer than a ledger stores. | It narrows the second run to a long page, but brings that wrong answer back, also before current edges. |
| Send `larkwire-upload: tell`. | An edge of 0.3.0 ignores it on a payment. |
| Know the edge by its HTTP/2 settings. | A proxy that is built on the same library can send the same. |
| Send a malformed request, and take a verdict on it to show that no proxy is there. | It would end F1410 and F1437 too. But a lenient proxy passes it on, and a strict one may close the connection under other requests. |

**Test.** known-bugs/cases/record/long_receipt_is_lost_at_an_edge_of_0_3_0.py.
