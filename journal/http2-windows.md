# HTTP/2 windows that grow

## The problem

A stream's window was 32 KiB from a backend and 96 KiB from a client, since all of it is charged when a request is admitted. That is also all that moves in a round trip.

| Transfer, one run each on a shared machine | Before | After | HTTP/1.1 |
| --- | --- | --- | --- |
| 4 MB from Node, 20 ms away, best of three | 2.78 s | 0.20 s | 0.06 to 0.14 s |
| 20 MB from Tomcat, 20 ms away, after its pause of 0.3 s | 15.1 s | 1.1 s | |
| 4 MB from curl, 120 ms away, with the handshake | 5.6 s | 1.3 s | |

The delay came from a relay, so TCP had no slow start. On a real path that doubles as fast as the window does.

## Options

h2 has one window size for all of a connection's streams, and lets no stream give more credit than it has received.

| Option | Why not |
| --- | --- |
| A larger fixed window | A hundred slow phones would each hold it. |
| Raise it with SETTINGS, as hyper does | It raises every stream's, so one fast download gives the same to 99 slow ones, with no way to charge them first. |
| Send extra WINDOW_UPDATE frames past h2 | h2 resets a stream that uses them. |
| Set h2 to 4 MiB, and tell the peer of less | Chosen. |

The layer that already checks header blocks rewrites the first SETTINGS, and gives the first 4 MiB of a stream's credit itself. After that both ends agree and h2 gives the rest, so no
frame of h2's has to be removed. Two things followed:

- h2 no longer sees a peer overrun the true window. The reader checks it, and the connection ends with FLOW_CONTROL_ERROR.
- h2 would hold back the credit for padding until 1.3 MiB were owed, and a padded stream would stall. So padding is taken off before h2 sees it.

A window doubles when it was read within two round trips, and halves when that took eight. The round trip is that of the first SETTINGS. Each step is charged as memory that can be spared, so
under pressure windows stay as they were. Unread data became a queue of pieces, since taking 16 KiB from the front of one vector of 4 MiB would copy the rest each time.
