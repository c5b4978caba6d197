# Every run behind the ledger's and the zone's figures

[performance.md](../docs/performance.md) has the medians and the worst runs. The runs of the last measurement are in [figures-after-the-rebuild](figures-after-the-rebuild.md).
