# A long transfer goes on

**The problem.** A download of 100 MB failed when its edge was killed, and in a take-over, although it had an `ETag`. The client could continue a response only within its first 256 KiB, by fetching it again and comparing every byte. An upload could be sent again only as far as it had been kept in memory.

## Downloads

Past 256 KiB, the client asks for the rest with `Range` and `If-Range`. It does not rely on the condition, since servers and caches ignore it. It compares the answer's own tag, length, coding and range with the first head.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What names a version | A strong `ETag` | `Last-Modified`. RFC 9110 lets an old date count as strong, but two versions can have one date, as with builds that fix their files' times. |
| Where the range starts | 4 KiB before the end of what the app has read, and those bytes are compared | At that end. The overlap may show a tag that two versions share, and the range is never empty when only the stream's end was lost. |
| Short responses | As before: the whole head and every byte must match | My first version let the tag vouch for these too. An existing test failed, in which two executions have one tag and different cookies. A range would also pass some caches by, just when all tiles move to another edge. |
| The old stream, when its edge is only suspected | It is dropped once a part has been accepted | Racing both halves the link's rate, and the new one never catches up. A whole response from a server that ignores ranges does race, and is dropped when it falls 256 KiB behind. |
| How many breaks | Any number, while each is followed by 64 KiB | A count for the whole download ends a long one on a bad road. |

A refused rest is asked for again ([F2546](bugs/bug-F2546-rest-of-a-download-refused-once.md)).

`bench/transfers.py` downloads 100 MB on `city`, with three edges. The figures are in [performance.md](../docs/reference/performance.md). A kill costs most, since the silence has to be noticed first. After a take-over the download needed a second request too, but never paused for more than 0.7 s. A tunnel needs none.

## The hang

One download had hung for 60 s when two of its three edges died. A test of all the orders showed it as 78 s, with a weak tag and 1 s between the deaths.

A link that has been left is given up only while other edges answer probes, since otherwise the phone may be in a tunnel. It always probed the first other edge. If that was dead too, the phone seemed to be in a tunnel until the connection's idle timeout. It now goes on to the next edge after each round with no answer, which sends no more probes than before. The same hang held any write that could not be sent again.

## Uploads

`Body::from_file` keeps the file open, and each attempt reads it from the start. So it needs no memory, and an attempt that was left open keeps its own reading. The bindings' `upload` kept nothing of a body that stated a length over 8 MiB, to save memory. But most refusals come at the start, so it now keeps the first 8 MiB of any.

A file must not change between two attempts, or within one. Its length and time are compared after each read. Each piece's hash is compared with the first reading's, which takes 32 bytes for each MiB. [F2545](bugs/bug-F2545-file-changed-under-its-old-time.md) added the last check.

**An upload starts again from its first byte,** so a kill costs it all that it had sent. Going on from an offset needs the backend to keep parts, as tus does, because an edge's spool dies with it. That was not built.
