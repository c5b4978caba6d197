# Compact blocks

Standard QPACK takes 121 bytes for a reference request, of which about 23 are new random bits. It pays a byte for each of
22 lines and spells each changed value in full, in a Huffman code that is poor at hex. Figures are from `bench/qpack`
(`sizes`) with a 4,096-byte table, 120 ms and 5% loss, inserts and cold start counted, unless they say otherwise.

## A general compressor first

zstd at level 9, flattered: its dictionary is the latest 4 KB of lists that could have been acknowledged, and neither
naming it nor the frame header is counted. A single zstd stream is no candidate, since a lost packet would stall every later
request and it matches inside credentials, but it shows what an unbounded window can do. Median / mean bytes; the four
apps are 10 phones each:

| Traffic | ls-qpack, no loss | zstd, dictionary | zstd, one stream | Compact |
| --- | --- | --- | --- | --- |
| Reference (16 phones, 130 s) | 120 / 125 | 141 / 153 | 72 / 76 | 32 / 39 |
| Banking | 197 / 225 | 142 / 176 | 99 / 114 | 63 / 112 |
| Food delivery | 158 / 241 | 167 / 267 | 79 / 136 | 67 / 145 |
| Photo sharing | 758 / 599 | 116 / 271 | 90 / 104 | 54 / 110 |
| Scooter rental | 139 / 152 | 126 / 142 | 88 / 108 | 75 / 85 |
| fb-req, total | 52,436 | 32,292 | 20,421 | 29,670 |
| fb-resp, total | 51,887 | 50,422 | 32,962 | 32,744 |

A dictionary is no better than QPACK on the reference: it cannot pack hex or subtract clocks, and pays for each match.

## Slots in place of a queue

The plan was to make templates entries of QPACK's first-in, first-out table. I did not build that. By then the standard
policy had shown what the queue costs (`qpack-policy.md`): on the reference workload it makes 14,000 duplicates and
refuses 15,000 inserts for 52,000 requests, and each move would also have made every template that names the entry stale.
Both ends are ours, so an insert names its slot and the encoder says what leaves. On the same run nothing is duplicated or
refused. The rules that keep agreement are unchanged and share their code: ordered inserts, insert counts,
acknowledgements, no eviction of what is unacknowledged or in use.

It follows that a block that uses only acknowledged entries needs no insert count, so a repeated list is one byte. One new
rule was needed. An entry can now be older than any number of later inserts, so the encoder must not get 128 inserts past the
count of a block that is still unacknowledged, or the count would wrap.

A template holds slot numbers, not entries. A new token takes a new variant and the block says so in 11 bits until a new template
pays. Absent and extra lines are edits too, so optional headers do not multiply templates.

## What was tried

| Step | Reference | Minted | fb-req | fb-resp |
| --- | --- | --- | --- | --- |
| Patterns, templates, words (10% loss) | 33 / 40.8 | | 32,016 | 39,522 |
| A newcomer must be worth ten times what it displaces, and pay more rent | 33 / 40.7 | | 29,642 | 32,679 |
| IDs minted as they are sent | | 13 / 18.5 | | |
| One bit for "the next counter", bases set ahead, cheaper origin codes | 33 / 40.8 | 12 / 17.4 | | |

- **A burst's trace ID is a word**, an entry that any hole can name. I first meant to insert a copy of the pattern with the
  ID filled in. Apps send one ID in several fields and spellings, so that would have taken an insert for each. Within a
  block, an echo does the same job.
- **Numbers** send their bit length relative to an expected one, then the bits. A clock's distance from its base varies by
  a factor of thousands, and Exp-Golomb charges two bits for each doubling beyond its guess where this charges about one.
- **Copying stretches of an earlier value** was planned for fb-req's long queries. Patterns alone passed the target by a
  fifth, so it was not built. The stream column above suggests that a third more is there.
- **The first minted figure, 14 / 23.6, was the harness's fault.** It minted a whole run's IDs beforehand, and a minter remembers
  its last 1,024.
- **A keyed permutation** would let the encoder recognise an ID with no memory. A UUID overwrites six bits, and I did not
  want a cipher of our own, so the minter keeps 4 KB of recent IDs and SipHash does the rest.

The constants came from hill-climbing on the reference, the two fb files and the four apps, so those are not held out.

## Held out

Two more apps were kept unseen until the encoder was finished. Ours are from `larkwire sim` on `city` at 10% loss, and ls-qpack has no loss:

| App | ls-qpack | Target | Compact | Standard | |
| --- | --- | --- | --- | --- | --- |
| Marketplace | 262 / 303 | 87 | 56 / 139 | 294 / 285 | Met |
| Transit tickets | 159 / 194 | 53 | 39 / 61 | 162 / 182 | Met |

In standard blocks both means beat ls-qpack's, and neither median does.

## Where it falls short

Through `larkwire sim` on `city`, 20 phones for 120 s. The target for the median is a third of ls-qpack's, or the fresh bytes
plus 14 if that is more:

| App | Target | Compact | Standard | |
| --- | --- | --- | --- | --- |
| Banking | 66 | 61 / 118 | 161 / 221 | Met |
| Photo sharing | 251 | 56 / 124 | 753 / 603 | Met |
| Food delivery | 58 | 73 / 150 | 156 / 241 | Missed |
| Scooter rental | 61 | 77 / 92 | 143 / 154 | Missed |

- Food delivery revisits URLs with 256-byte signatures. They count as nothing fresh, but a 4 KB table cannot hold them. Its
  paired interactive requests also share a trace ID some 20 ms apart, and the second may not wait for an insert.
- Scooter rental sends its position as two doubles in base64, 15 bytes a request that are not counted as fresh. Sharing them
  would mean matching inside a token.
- Banking's cookie line costs 12.5 bytes a request because one of its three cookies changes. Matching each cookie apart
  would save most of that, and would confirm a guess at one cookie on its own. I kept to whole values.

### A second attempt at the two misses

It closed neither, and the encoder's choices are unchanged. These figures are from `sizes` at 8% loss, where the two medians are
69 and 75. Bytes by field, averaged over the tenth of requests around the median:

| Food delivery | Bytes | Scooter rental | Bytes |
| --- | --- | --- | --- |
| Trace and span IDs | 24.8 | Trace, span and parent IDs | 32.4 |
| Request ID | 15.4 | Idempotency key | 16.1 |
| Path, mostly a store's or an order's UUID | 14.4 | Position | 18.0 |
| Inserts | 7.9 | Clock, deadline and counter | 6.0 |
| Layout | 4.2 | Layout | 2.0 |
| Idempotency key and etag | 5.0 | | |

Scooter rental's IDs are within about a byte of their random bits. With the position deleted from the workload the median is 57,
which leaves 4 bytes for two doubles that each move by some 2^33 steps. Even a hole that knew protobuf would need 8.

In food delivery 36% of requests are signed URLs of about 274 bytes, and 46% are polls that take 43 once their order is known.
So the median falls among the menus and cart edits. A cart edit has 55 bytes of IDs before any layout, and so does a menu whose store is not
in the table. I had blamed the size of the table, but four times as much gives only 64.

| Tried | Food | Scooter | What else happened |
| --- | --- | --- | --- |
| Nothing | 69 | 75 | fb-req 29,670 |
| New templates twice as soon | 68 | 75 | fb-req 29,832 |
| Four times the hope in a narrower pattern | 70 | 74 | Banking 63 to 65 |
| Samples kept for each pattern, so that photos cannot wash out menus | 69 | 75 | Reference 34 to 35 |
| Try to learn at least every 12 values, not 48 | 68 | 75 | No size much worse, but more learning, and compact has no time to spare |
| No patterns across paths whose words differ | 76 | 75 | fb-req 31,574 |
| Keep long runs, such as signatures, out of the table | 70 | 75 | Photo sharing's mean 125 to 132 |
| Keep idle entries in their slots for longer | 70 | 75 | fb-req 30,103 |
| Let an interactive block wait for any insert that saves 12 bytes | 67 | 65 | Banking 63 to 72, and interactive requests wait for inserts, which they are promised not to |

Number holes have a price that whole tokens do not: a size shows how near a number is to an earlier one. They are never used
in sensitive fields, and `docs/security.md` says so plainly.

## Speed

`bench/qpack` (`speed`), reference lists, beside ls-qpack 2.5.4 writing into one reused buffer, codecs taking turns on a busy
32-core AMD EPYC. The aims for encoding plus decoding are half of ls-qpack's time in standard blocks, and no more than its time in compact ones.
Guessing each name from the one before, comparing a value with the last one before hashing it, and comparing short texts inline
took a first 0.71 to about 0.6, but the benchmark's layout of lists in memory changed too.

**Load flatters us.** ls-qpack slows down more than we do. When it encodes a list in under 6 µs, standard blocks take about 0.6 of its time and compact ones
up to 0.98. On an overloaded machine standard blocks have shown 0.39, which is not a pass.

A second attempt, on ten phones' lists. Instructions are counted by Cachegrind, and times are from nine alternating runs:

| Standard blocks | Instructions a list | Share of ls-qpack's time, median (range) | |
| --- | --- | --- | --- |
| Before | 31,848 | 0.60 (0.50 to 0.65) | |
| A heap in place of sorting every entry by worth, no lookup for an unchanged value, a plan checked in one pass | 29,761 | 0.58 (0.51 to 0.62) | Kept. The bytes are the same |
| That, and Huffman decoding in four branchless steps for each load | 29,641 | 0.55 (0.46 to 0.60) | Dropped. Decoding alone went from 0.88 of ls-qpack's to 0.86, which is noise |
| The second row with no reference counts, by leaking the decoder's entries | 29,551 | 0.52 (0.42 to 0.56) | Only a bound on what fields borrowed from the table could give |

So even a decoder that lends its fields would miss, and a request outlives the entries that it was decoded from. Of the remaining instructions
a third forecast values and keep room in the table, which is what the flood needs, and a seventh check the plan and write it.

Encoding takes about half of ls-qpack's time and decoding about the same as its. A decoded field owns its name and value, which costs
four atomic operations where ls-qpack copies into the caller's buffer. On fb-req, one short connection on which it never stops
learning, the compact codec takes 2.2 times as long as ls-qpack.

### A third attempt

A phone's QPACK seemed to have risen from 39,000 instructions a request in 0.1.0 to 55,000. It had not. That count went by the names of functions, and
in 0.1.0 a third of the encoder was compiled into functions that are named after the standard library's iterators. `bench/phone.py` now gives such functions
to their callers, and both builds took 56,000.

The profile still showed waste in compact blocks. On 20 phones' lists, both ends, with the same bytes on eight workloads:

| Change | Instructions a list saved, read from one profile of them all |
| --- | --- |
| Delimiters in a table of 256 flags, in place of a search of a short string for each byte | 4,900 |
| A name remembers the constant that it last matched, and entries are found again by cell and not by slot | 4,000 |
| A list that is just what its template forecasts is not aligned with it, four times over | 2,100 |
| All of them, with smaller things | from 65,500 to 53,000. Time went from 0.96-1.02 of ls-qpack's to 0.83-0.86 |

Standard blocks stayed at 0.56 to 0.58. Huffman coding in one pass with no branch for the flush, and no allocations when an insert is refused, changed
neither the instructions (31,100) nor the time, and were dropped. By perf, about a fifth of that codec's time is the first touch of its input, which is not in the
cache, and another fifth is reference counts.
