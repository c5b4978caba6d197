# What Python and Swift add to a request

## The problem

On loopback, in release builds, a request for 100 bytes took 191 µs in Rust, 480 in Swift and 558 in Python. That 2.9 times was the widest gap.
A download of 1 MB took 2.3, 6.2 and 4.3 ms, an upload of 1 MB 4.6, 3.6 and 4.9 ms, and an echo on a stream 148, 349 and 360 µs.

## Causes

- Every wake-up went through a spare thread, since Kotlin's can block. Python's and Swift's only queue work.
- A profile showed each Python call suspended twice. UniFFI also reports "ready" through its callback, so that went round the relay thread too.

## Figures

Medians in µs from `crates/mobile/test.sh time`'s programs, in three alternating runs on four cores of a busy machine, where Rust took 207 to 301 for the small request.
Python has both changes, which were not timed apart. Swift has only the first.

| | Before | After |
| --- | --- | --- |
| Python, 100 bytes | 822, 976, 861 | 611, 774, 685 |
| Python, echo | 667, 867, 563 | 499, 560, 440 |
| Swift, 100 bytes | 637, 670, 616 | 542, 640, 495 |
| Swift, echo | 511, 552, 489 | 468, 405, 458 |
| Swift, 100 bytes through `URLSession` | 1,155, 1,125, 1,007 | 1,145, 926, 981 |

Large transfers moved by less than the noise.

## Tried or left

Patching the generated Swift to spare a copy of each body gave 7.4 and 8.0 ms for 1 MB, against 7.0 to 10.7. That shows no gain, so it was dropped.
What is left is the crossing to the network's thread and back, and UniFFI's packing of records. Python could lose one more crossing if each loop watched a descriptor,
but Windows's default loop cannot.
