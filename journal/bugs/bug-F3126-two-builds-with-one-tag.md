# F3126: a download joined two builds that had one date and length

The review of the stated limits listed it, and an outside test then showed it. nginx gave both the same strong tag, and they
agreed in the 4 KiB that were compared.

**Cause.** Any strong tag was believed, though nginx's and Apache's are only a date and a length.

**Fix.** A tag that holds the file's length vouches for nothing. The client hashes what the app reads, fetches such a file again
from its start, and goes on only if the hashes match. Catching up does not count as a stall. Comparing more places would only have
made the gap smaller. Checking the start in a second request at the end could be answered by the other build during a rolling
deploy. Having the edge hash the start would spare the phone's link, but lets any client make an edge read whole files at no cost
to itself.

**Cost.** Such a download fetches again all that it had read, and one that is cut more often than it takes to catch up never ends.
A tag that hides its date and length, as in a hash of them, is still believed: two versions that share one can still be joined.

**Test.** `a_tag_made_of_a_date_and_a_length_vouches_for_no_byte`.
