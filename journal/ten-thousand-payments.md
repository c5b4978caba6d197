# Do 400 edges keep 10,000 payments a second while a zone goes?

## The question

No payment may be lost or run twice, and new payments with drawn keys may not stop for over 1.5 s. [The drill](drill.md#on-32-cores) cannot say: on 32 cores its 400 edges,
12,000 phones and ledger left room for a few hundred payments a second. One machine also cannot lose unsynced writes, and the ledger has changed since [the last power cuts](power-cuts-of-format-2.md).

The smallest cluster for it is one region: three ledger machines, and enough others for the edges and the phones. That is also the harder case.
One region's three shards take all the payments, and a zone is a third of all edges where it would be a ninth.
