# F369 to F374: Promises that were weakened, and not listed

A reader of the manual compared its guarantees with those of 0.2.0. Each of these had become a stated limit, which is no fix.
They are now known issues, and each has a case that shows it on the real programs. No new fix was tried, but for [F373](bug-F373-redirect-goes-to-a-stranger.md), which is fixed.

| Bug | What breaks | Its cause is in |
| --- | --- | --- |
| F369 | An HTTP/1.1 request crosses a drain's close | [F134](bug-F134-drain-of-a-begun-head.md) |
| F370 | A delivered response becomes a doubt | [F50](bug-F50-ledger-stall-loses-a-large-response.md) |
| F371 | A healthy backend's unframed responses are doubts | [F57](bug-F57-cut-response-is-stored-as-whole.md) |
| F372 | Streamed uploads are limited by address | [F107](bug-F107-stalled-uploads-take-the-pool.md) |
| F373 | A named redirect goes to a stranger | [F227](bug-F227-redirect-pins-credentials.md) |
| F374 | A new address fails a write over TCP | TCP, whose connections cannot move |

The reader's seventh is that a shard waits while two of its three nodes are down. That is entry 20 of [the recorded bugs](../recorded-bugs.md): to go on would lose payments.
