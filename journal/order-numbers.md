# The numbers of latest values

## The problem

Latest values go one at a time. But one whose edge has died may still be at work in its backend when the next succeeds, and then it takes effect last (F909).
The client cannot wait it out, since no time is long enough. Only the backend can drop it, so the backend needs a number.
That number must rise across the app's restarts. Otherwise a comparing backend drops every new value, which is worse than the bug.

## Options

Only the chosen one was built.

| The number rests on | Why not |
| --- | --- |
| The device's clock | A clock that is set back silences the app for that long |
| A counter in the saved state | The app must store it before each value leaves, or reserve blocks. A crash, a restored backup or a new installation starts below the backend's row |
| The edge's clock as the request arrives | An older value that is slow on its way to one edge gets a greater number than a newer one at another |
| The ledger's stamp | It is in seconds, and SETTINGS hold one for a second. A quick restart would reuse it. A server with no ledger has none |
| The server's time at launch, and a counter | Of two devices, the one that was launched later would win for ever |
| **The server's time, read on each connection and carried on by the device's timer** | Chosen |

## Why it rises

A reading is made before it is heard, and the timer is counted at 99.9%. So a number is never ahead of the server's clock.
A later run of the app reads that clock later, so it starts above every earlier number. Within a run, each number is also above the last.
A `date` is up to a second behind, so a run's first value waits that second out. Twenty restarts in a row, with no pause, gave 200 rising numbers.

The server itself answers the question, so that a library `Server` needs no code for it. Each route keeps its own last number, so one host's wrong clock does not reach another.

## What it costs

One round trip for the first value on each connection. A time in the handshake would save that, but only over QUIC, and would be a second mechanism.
It needs the servers' clocks not to go back. No app that stores nothing can do without that: it cannot tell a clock that went back from an earlier time.
