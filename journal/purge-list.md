# The purge list

## The problem

A purge had to be sent to each of 400 edges, and one that missed it stayed stale. Each purge also read every key, which
took 300 ms at 300,000 entries.

## Pull, and know a line by its text

Pushing needs a list of edges, retries, and a record of who has missed what. A list that every edge reads needs a file.

The plain design keeps the last number, and applies what lies above it. It misses a line that was read half written, one
that is corrected, and one that two writers number out of order. So an edge keeps the set of lines that it has applied, and
uses numbers only to see a gap. The property test then found one more miss: a line that is read half written, and is trimmed
away before it is read whole. A last line with no line break therefore does not count as passed.

A bad line raises the alert and stops no other line. Refusing the whole list would let one slip stop every later purge.

## Catching up

"Catch up before a hit" and "an unreadable list stops no hits" pull against each other, since an edge that is cut off sees
just what it would see if the list were down.

| Design | Why not |
| --- | --- |
| A lease that each reading renews, good or failed | A list that hangs lets the lease lapse between failures, so hits stop now and then |
| A timer that notices a pause | It does not notice a cut, and adds a timer |
| Every hit waits for a reading while the list fails | Each hit is slow for as long as the list is down |
| **Wait only after a second with neither a reading nor a request** | Chosen. An absent edge gets no requests, and a busy one never waits |

An edge that is cut off from the list alone serves stale hits until it can read again. That is the price of the second rule.
A hit pays one atomic load with no list, and one reading of the clock with one.

## Take-overs

A new edge that applied the whole list would throw the snapshot away over last month's `/`. So the snapshot begins with the
text that the old edge had applied. 0.5.0 reads that record as a response with no status, and skips it.

## The index

The index was ordered by a hash of each name, for writes. It is now ordered by the folded target, so a prefix is three
stretches of it: itself, and what goes on with `/` or `?`. One stretch would read `/t/10` for `/t/1`. It costs each entry
about 100 bytes and one more copy of its target.

## The parser

The fuzzer found that a host of `.` became an empty name, which matched nothing and raised no alert. It then ran 1.5 million
inputs clean. Of 53 variants of two sample files, as editors and spreadsheets write them, one is misread: a spreadsheet's
`#VALUE!` in place of a number is taken for a comment. The rest are read, or refused with their line.
