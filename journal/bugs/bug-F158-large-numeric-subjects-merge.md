# F158: two large numeric subjects were one user

The trust tester found it. The second user's key got 403.

**Cause.** The claim was read as a float.

**Fix.** The user is the number as the token writes it. Earlier releases look under the rounded number, so the key claims
that address too, where it counts only for the same caller and request. At first it was only read there. A run beside a real
0.2.0 then charged twice when the retry reached the old edge.

**Cost.** One more row for such a user's payment.

**Test.** `users::every_digit_of_a_numeric_subject_counts`, and the ledger's
`keys::a_key_is_one_under_its_users_present_and_former_name`.
