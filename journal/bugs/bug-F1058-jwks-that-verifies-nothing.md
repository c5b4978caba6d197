# F1058: a reload took a JWKS that could verify nothing, and one unknown key had a good set refused

The outside test of upgrades found it. With a zero byte before an RSA modulus, every user got 401.

**Cause.** A key was only decoded as it was loaded, and any error in that failed the set.

**Fix.** Leading zeros and padding are dropped, and each key is checked as its use will check it. One that cannot be used is skipped and logged. The set is refused only if none is left.

**Test.** `users::a_key_that_can_verify_nothing_is_skipped_and_a_set_of_only_such_is_refused` and `users::a_keys_numbers_may_have_leading_zeros_and_padding`.

**Cost.** None.
