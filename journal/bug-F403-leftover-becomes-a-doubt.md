# F403: A killed retry's row becomes a doubt a retention later

The tester of the operator's fixes found it. It is what is left of F375: 10 of 12 confirmed payments were listed as in doubt.

**Cause.** The leftover row is hidden only while the key's own row is there. That expires, and the leftover does not.

**It is open.** It came too late for a fix to be tried.
