# F3303: An overtaken attempt's error ended a later attempt's doubt

The outside test of the core found it. The later attempt had charged and broken off. The woken edge took the doubt back, and stored its own 429 for good.

**Cause.** A receipt that claimed its key again was not judged as a takeover's.

**Fix.** It ends a doubt only if it is a 2xx or a 402, as any takeover's answer.

**Test.** `settling::an_overtaken_attempts_error_is_no_result_while_its_successor_runs_or_is_in_doubt`.

**Cost.** None.
