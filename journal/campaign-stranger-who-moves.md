# The campaign failed a stranger whose phone had left a slow edge

One run of the fault campaign, on a busy machine, failed in `race`: a stranger with another caller's key got "outcome unknown: 403 taken", where the
check wanted the plain 403. Nothing ran twice, and the stranger got no response.

The client reports a refusal so only after an earlier attempt that may have run. This call took 255 ms, against about 20 for the others, while other phones
saw stalls of 300 ms, and the key had been settled. So we infer that the phone left a silent edge and asked another. The history does not record attempts,
and we did not reproduce it.

The check was wrong for that case, since such a caller must not be told "not charged". It now takes that outcome only if the phone's own counts show both a move
and a retry during that call. Our first form counted any move in the phone's life, which a second reader showed to be looser. A move can still hide another cause in the same call.
That reader ruled out an earlier `running` or `unknown` from the edge, but not a lost connection, which would fail the check again.
