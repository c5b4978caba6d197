# F1120: Header sizes revealed a partly right guess at `token=`

The outside test of clients found it. Eight guesses with a quotation mark took 145 bytes if the token's first group was right, and 169 if not.

**Cause.** Values that cut differently share their ends, up to any delimiter. That step did not ask whether it was inside a secret.

**Fix.** Where any of the values has a secret parameter, only whole parameters are shared.

**Cost.** Such values spell out one more parameter. The wire is unchanged.

**Test.** `lengths::a_secret_parameter_is_one_token_also_among_values_that_cut_differently`, which failed before.
