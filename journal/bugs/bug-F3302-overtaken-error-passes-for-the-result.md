# F3302: An overtaken attempt's error passed for the result

The outside test of the core found it. Under `backend_deduplicates`, a woken edge gave its client a 429 with no verdict while a later attempt was charging.

**Cause.** A result that waited for another attempt was given out as if the ledger had stalled.

**Fix.** No response is given before it is stored. The caller gets the later attempt's result, or `running`.

**Test.** `settling::an_overtaken_attempts_error_is_no_result_while_its_successor_runs_or_is_in_doubt`.

**Cost.** None.
