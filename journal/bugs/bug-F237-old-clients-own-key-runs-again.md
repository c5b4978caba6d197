# F237: An earlier client's own key ran again

The ledger's fix tester found it. With a client of 0.1.0 or 0.2.0, an app's own key was charged again after it expired, and after a restore.

**Cause.** A stamp vouched for a key unless the client said that the app had chosen it, which those clients never say.

**Fix.** A stamp vouches only for a key that the client says it drew. The client now says so on retries too, with `larkwire-drawn: earlier`.
The form of a key cannot tell, since apps choose random UUIDs as well.

**Cost.** Every key from a client of 0.1.0 leaves a proof for 30 days: about 650 GB at 1,000 payments a second, by the record's layout. So does a
key that a client of 0.2.0 first claims on a retry. After a loss, those are refused until it is accepted. An earlier client reports that
refusal as not processed, which is true only of that call.

**Test.** `own_keys::a_stamp_vouches_only_for_a_key_that_the_client_says_it_drew`.
