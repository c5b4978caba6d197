# F54: a takeover in another spelling was charged again

The payments tester found it. The backend knew `K`, and was sent `"K"`.

**Cause.** The retry's own header was forwarded.

**Fix.** A claim keeps the first spelling, and every takeover sends that. The first try at this let a takeover in quotes
write its own spelling into its second row, which the next takeover then used. The test caught it.

**Cost.** None. A claim that 0.2.0 wrote on a sharded ledger has no spelling, so there the retry's is sent.

**Test.** `takeovers::every_takeover_spells_the_key_as_the_first_attempt_did`.
