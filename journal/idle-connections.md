# What an idle connection keeps

**Problem.** A phone that had been busy and was idle again took 57 KiB of an edge's resident memory. The aim was 24, and is now 32. Packing halved the blocks that such a phone holds, and [smaller slices](#smaller-slices) brought the resident size to 32.

**Method.** 666 phones on two workers, with 12 s of rush hour on `city` and 15 s of rest. A counting allocator listed the live blocks by size, and `mincore` showed what was resident of each of mimalloc's pages. Each figure is one run.

## Where it was

| Live blocks, with a share of the workers' own | kB a phone, before | After |
| --- | --- | --- |
| Both header tables and what the encoder has learnt: about 200 blocks, and now 2 | about 23 | 6.5 |
| The session | 5.5 | 5.5 |
| Six control streams | 2.6 | 2.6 |
| Keys | 2.8 | 1.7 |
| Spare room in queues, IDs, and the workers' own | about 6 | 4.7 |
| All | 39.8 | 21.0 |
| Resident anonymous memory, in KiB | 59.3 | 46.5 |

## The design

A worker looks once a second for connections that it has not visited for 5 s. Each gives back its queues' spare room and its next packet key, and serialises its compact encoder and its decoder's table with postcard.
The next use unpacks them. The types derive the code, so a new field cannot be forgotten. A test packs between any two steps of the chaotic connection, and finds every byte on the wire unchanged.

That takes 0.5% of a profile of whole trips. Side by side with and without it, 500 phones cost 336 and 330 µs an answer. A strained worker packs nothing. Third-party clients' standard tables are not packed.

| Option | Why not |
| --- | --- |
| Dropping what the encoder has learnt | It costs header bytes after each pause, and the decoder's table, which is the larger, must stay |
| A hand-written format | It could save perhaps 2 kB more, for a second description of each type on the way to a wrong header |

## Why the resident size fell less

mimalloc gives back only whole pages, of 64 KiB for small blocks and 512 KiB for bodies. When every phone goes idle at once, a few survivors keep most of them: 18 kB a phone in the small sizes, and 9 in those of bodies.

| Allocator | Resident KiB a phone | |
| --- | --- | --- |
| mimalloc | 46.5 | |
| With no delay before it purges | 46.9 | |
| glibc with `malloc_trim` each second | 45.4 | |
| glibc only above 4 KiB | 39.4 | Not kept: a second allocator and more unsafe code, for about 2.5 MB a worker. Its CPU was not timed |

Where phones come and go, those holes are filled again. With 3,000 phones that arrive over 45 s at one worker and are each busy for 5 s, a phone took 29 and 28 KiB in two runs, against 41 and 40 before, and 38.5 and 38 before multipath.
Those were on a crowded machine, where the edges shed many tiles, so they show only the direction.

**Wrong guess.** Boxing the decoder's table seemed free. But every visit asks for its insert count, and that one cache miss took 0.9% of the CPU until the count moved out of the box.

## Smaller slices

**Problem.** An idle phone still took 43 KiB, of which its own blocks were 17.7 kB: the session 5.9, the two packed tables 7.0, six control streams 2.7, keys 1.4 and IDs 0.5.

A walk of mimalloc's pages showed the rest, for one worker with 333 phones. Blocks under 2 KiB had 2.5 MB live in 7.4 MB. Eleven tables of 12 to 24 KiB kept 2.1 MB, since each size has a page of 512 KiB that bodies had filled. The worker's own few survivors were enough for that: 13 blocks of 448 bytes lay in seven pages.

| One run each, side by side | Anonymous KiB a phone |
| --- | --- |
| mimalloc, with slices of 64 KiB | 46.1 |
| Slices of 32 KiB | 41.7 |
| Slices of 16 KiB | 39.6 |
| jemalloc, which needs `make` to build | 40.3 |

| Change | KiB a phone | Price |
| --- | --- | --- |
| Slices of 16 KiB | 5 to 6.5 | Twice the page faults. CPU on whole trips was 1.7% more on a Xeon, and 1, 0 and 3% less on an EPYC |
| A large zeroed block is not written to | 5.4, on top of that | 20 lines of unsafe code |
| Each half of a stream has its own block | 1.5, by their sizes | One more allocation for a request |
| All three | from 43.6 to 32.6 | |

The second undoes a side effect of the first. A worker's receive buffer is 2 MiB, of which datagrams reach an eighth. It stayed untouched only by the luck of lying in fresh memory, and with small slices it no longer did.

The size of a slice is fixed when mimalloc is compiled, and cannot be less than the system's page, which is 64 KiB on some ARM kernels. So `.cargo/config.toml` sets it for x86-64 alone, and a build that does not read that file keeps 64 KiB.

**Wrong guess.** With huge pages, we expected purging in steps of 16 KiB to give more back. It took 53 KiB against 38, probably because the kernel joins the split pages again.

**What is left.** 18 of the 32 KiB are the phone's own. The rest is about 4 MB for each worker, which is 2 KiB a phone at the target's 1,900 a worker. The session would have to lose 750 bytes to fall into a smaller size of block.

## Stalled responses

The test of one connection's memory came within 2% of its limit of 2 MiB. A count of live blocks at its peak showed 141 reads that waited for their backend. The largest part was no response at all: 79 of them were dialling, and each dial carried 7 kB of room for a TLS handshake that it would not make. That room, and that for HTTP/2's, is now taken only when it is needed.

A read also kept its 2.4 kB for as long as its body flowed, which for a subscription is hours. It is now one block, which is freed with the response's head.

The peak fell to 1.98 MB with the second change, and to 1.52 MB with both, in one run each.
