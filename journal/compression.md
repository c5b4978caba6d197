# Compression at the edge

## The problem

The edge adds `via`, for which nginx by default compresses nothing, and the edge could not compress by itself. So an edge
before a stock nginx sent JSON and vector tiles plain, and every ported configuration kept a second proxy for it.

## Levels

207 real vector tiles (the `real-world` set of github.com/mapbox/mvt-fixtures, 157 kB on average), each compressed alone on
one core of a busy machine, best of three. The last column is one body of 4 KiB, which shows an encoder's setup.

| Coding | Level | Size | MB/s | µs for 4 KiB |
| --- | --- | --- | --- | --- |
| gzip (miniz_oxide) | 1, **2**, 3, **6**, 9 | 0.536, **0.503**, 0.494, **0.486**, 0.485 | 82, **32**, 21, **9**, 4 | 81, 199, 213, 238, 200 |
| brotli | 1, **2**, 4, **5**, 9 | 0.525, **0.485**, 0.487, **0.447**, 0.443 | 31, **33**, 27, **7**, 4 | 272, 122, 190, 3,843, 5,718 |
| zstd (libzstd) | 1, **3**, **6**, 12 | 0.517, **0.490**, **0.472**, 0.471 | 197, **106**, **41**, 16 | 42, 47, 97, 299 |

The first bold level is for a body that is sent once, and the second for one that the cache keeps. A body that is sent
once prefers zstd, which is three times as fast for the same size. A kept one prefers brotli, which is 5% smaller.

Two guesses were wrong. Fitting brotli's window to a short body was meant to save memory, and at level 5 a body of 4 KiB
then took 3.8 ms, so the window is fixed. And a short body was to be compressed in place at either level, which that
figure ruled out for the thorough one.

## Where a compressed form is kept

| Design | Why not |
| --- | --- |
| A variant for each coding, each with its own fetch | Up to three fetches for a tile |
| All three forms as the body arrives | Three times the CPU, and forms that nobody asks for |
| **Forms beside the entry, made on first use** | Chosen. The slot is weighed again as it grows |

Without that second weighing the forms would use up the eighth of the budget that is kept for bodies on their way, and the
cache would stop storing. A 304 hands the forms on to the new entry.

## Keeping a worker free

A body over 4 KiB goes to the blocking threads in pieces of 64 KiB, through a fair semaphore with one place for two workers.
So a long body delays another by one piece, and a worker not at all. The head leaves at once with no length, which keeps a
hit free of any wait. While every place is taken, a kept body gets the quick level too, since a client waits for it.

An encoder lives as long as its client takes to read. Counting it against the connection's memory would have refused
requests for the sake of an optimisation. There are 32 for each worker instead, and a body that finds none goes plain.

## What the tester found

- A client that resumed by `if-range: DATE` got plain bytes to join to compressed ones (F2763). Such a request now gets the whole.
- A weak ETag takes away the client's resumption of a download (F2762), as it does behind nginx. Leaving long bodies plain
  would cost more phones more, so the manual states it.

The library of zstd turns on `cc`'s parallel builds, which rebuilt every C dependency once.

## What is left

A cached body costs a twenty-fifth of nginx's CPU, since nginx compresses it at every hit. A body that is not cached costs
1.5 times nginx's in gzip. That is miniz_oxide at level 2 beside zlib at level 1, and `flate2`'s `zlib-rs` has not been tried.
