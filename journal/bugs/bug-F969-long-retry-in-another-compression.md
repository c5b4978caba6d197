# F969: A long retry got 422 if only its compression differed

The outside test of payments found it with 300 KiB.

**Cause.** A body over 256 KiB was hashed as it came.

**Fix.** A coded body of up to 8 MiB is decoded, and long content has one form on both paths.

**Test.** `codings::a_long_retry_may_differ_in_its_compression`.

**Cost.** A computation may hold 8 MiB more. A retry of such a payment that 0.4.0 got compressed must repeat its bytes.
