# Seeing an edge: the access log, alerts and the package

## The problem

The access log was written at the response's head. So it had no line for a request that its client gave up on, which is the one that an operator looks for, and none said
which backend was asked. No alert covered errors, waits or a dead edge, and none had ever been run by Prometheus. An install was eight commands from a checkout.

## The access log

| Option | Why or why not |
| --- | --- |
| A second line at the end | Twice the volume, and a reader has to join them |
| The server reports each stream's end to the edge | It would show when the phone had the last byte. But it needs a hook in three protocols, and state for each stream that unlogged requests would pay for |
| **A value that writes its line when it is dropped** | Every way to end drops it, so none can be missed. It moves from the request's future into the response's body |

The price is that "whole" means handed to the connection, and not acknowledged. An edge with no access log carries one empty pointer more for each request.
The backend is noted through a shared cell, since a write's call outlives an abandoned request, and a cache's fetch is a task of its own.

## Alerts

A dead edge has no metrics, and `up` carries only the job's name, which is the operator's. So the rule joins `up` with the last day's `larkwire_build_info`.
A certificate's expiry is one series, the soonest of all chains, intermediates included. A series for each certificate would be 400 times as many, for the same page.

`promtool test rules` was not used, since it runs on series that the test makes up, and so cannot see a renamed label. The test starts Prometheus beside a real edge, causes five faults in turn, and
requires just the expected alerts after each. Every query of the dashboard has to return a series. No Grafana could be installed, so the dashboard has never been drawn.

## The package

`cargo-deb` writes the scripts for systemd and the user. It ignored `larkwire.sysusers` beside the other scripts, and the first package failed to install. As an asset it works.
`scripts/check-package.sh` found that: it installs the package over overlays of the system's folders, and runs the unit's command as the unit's user. It does not run systemd itself.
