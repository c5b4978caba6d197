# What an idle connection keeps

**Problem.** A phone that had been busy and was idle again took 57 KiB of an edge's resident memory. The aim is 24. It is still missed, at 46 to 54, but the blocks that such a phone holds have halved.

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
