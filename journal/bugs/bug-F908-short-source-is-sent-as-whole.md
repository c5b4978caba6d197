# F908: A source that ended before its declared length was sent as whole

The outside test of phones showed it: half of a file of 100 kB was stored, with a success.

**Cause.** A short body was gathered in memory, and never compared with its length. One that had ended before its first byte became an empty body.

**Fix.** `held_to_its_length` wraps every request's source before anything reads it. The checks in `read_ahead` and HTTP/1.1's framing are gone.

**Cost.** One allocation for a streamed body of known length.

**Test.** `uploads::a_source_that_gives_more_or_less_than_it_declared_never_arrives_whole`.
