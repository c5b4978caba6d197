# F200: A key that is not UTF-8 could not be settled

The second operator tester found it, with an `é` sent as Latin-1. No spelling was accepted, and `show` said that the payment
never ran.

**Cause.** The commands took keys as UTF-8 text, and printed them in two forms that nothing read back.

**Fix.** Keys and users are bytes in arguments and in tables. Both outputs escape such a byte as `\xe9`, which `show`,
`resolve` and `reconcile` read back. A record that has the key in another encoding keeps the doubt.

**Cost.** None known.

**Test.** `doubts::a_key_that_is_not_utf8_is_taken_as_it_was_sent_and_as_it_is_printed`.
